"""Complex changes of which a caller has written only a part."""

import pytest
from support.known_bugs import check_promise
from support.simple_gene import format_record, get_verdict, register_gene


@pytest.mark.known_bug("targets-127", "a name does not tell which edits a caller has missed")
def test_partly_called_delins_is_related_to_its_protein_change(federation):
    """The person has TTT in place of three codons, and the file only a deletion of the first two."""
    register_gene(federation)
    federation.add_dataset(federation.write_vcf("P", "P", [format_record((1003, "GCAGGTG", "G"), "0/1")]))
    assert get_verdict(federation, variant="chr1:1004:CAGGTGCAC:TTT") == ["related_variants"]
    verdict = get_verdict(federation, target="GENE1 p.Gln2_His4delinsPhe")
    check_promise(verdict != "absent", verdict)
