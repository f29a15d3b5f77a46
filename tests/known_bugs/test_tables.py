"""A list that is too large."""

import fedvar

from .harness import check_promise, format_snv, mark_known_bug


@mark_known_bug("input-32: a list with combine is one request, whose body has at most 32 MiB")
def test_combined_list_with_long_entries(federation):
    federation.add_dataset(federation.write_vcf("lab", "P1", [format_snv(100)]))
    entry = "chr1-100-A-G" + " ALSO=NM_000001.2(ABC1):c.1234+56A>G" * 4
    with fedvar.Client(federation.service.urls, federation.service.token) as client:
        assert client.count([entry], combine="any", assembly="GRCh38")
        try:
            client.count([entry] * 220_000, combine="any", assembly="GRCh38")
        except fedvar.ApiError as error:
            assert error.status == 413, error
            check_promise(False, error)
