//! Files of an assembly that would give wrong answers are refused.

use fedvar_genome::contig::ContigKey;
use fedvar_genome::variant::Variant;
use fedvar_protocol::catalog::PinnedReference;
use fedvar_reference::{LiftError, ReferenceStore};
use tempfile::TempDir;

struct Fixture {
    directory: TempDir,
    store: ReferenceStore,
}

impl Fixture {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        Self { store: ReferenceStore::new(directory.path().join("cache")), directory }
    }

    fn write_file(&self, name: &str, text: &str) -> String {
        std::fs::write(self.directory.path().join(name), text).unwrap();
        format!("file://{}/{name}", self.directory.path().display())
    }

    async fn pin_reference(&self, bases: &str) -> PinnedReference {
        self.write_file(&format!("{bases}.fa.fai"), "chr1\t10\t6\t10\t11\n");
        self.store.pin_reference(&self.write_file(&format!("{bases}.fa"), &format!(">chr1\n{bases}\n"))).await.unwrap()
    }
}

#[tokio::test]
async fn exon_without_a_gene_is_refused() {
    let fixture = Fixture::new();
    let text = "chr1 . gene 100 900 . + . ID=g1;Name=ABC1\nchr1 . exon 100 150 . + . Parent=t9\n".replace(' ', "\t");
    let error = fixture.store.pin_annotation(&fixture.write_file("genes", &text), "GRCh38", None).await.unwrap_err();
    assert!(error.to_string().contains("100-150 has no gene"), "{error}");
}

#[tokio::test]
async fn identifiers_of_another_assembly_are_refused() {
    for (header, contig) in [("##reference=GRCh37\n", "1"), ("", "NC_000001.10")] {
        let fixture = Fixture::new();
        let url = fixture.write_file("ids", &format!("{header}{contig}\t5\trs1\tA\tG\t.\t.\t.\n"));
        fixture.store.pin_identifiers(&url, "GRCh37").await.unwrap();
        assert!(fixture.store.pin_identifiers(&url, "GRCh38").await.unwrap_err().to_string().contains("GRCh37"));
    }
}

#[tokio::test]
async fn invalid_chain_is_refused() {
    for (chain, expected) in [
        ("chr2 10 + 0 5 chr1 10 + 0 5 1\n5", "maps no contig"),
        ("chr1 20 + 0 5 chr1 10 + 0 5 1\n5", "check its direction"),
        ("chr1 10 - 0 5 chr1 10 + 0 5 1\n5", "reverse strand"),
        ("chr1 10 + 0 9 chr1 10 + 5 10 1\n9", "past the end"),
        ("chr1 10 + 0 9 chr1 10 + 0 9 1\n5", "do not end where"),
    ] {
        let fixture = Fixture::new();
        let (url, reference) =
            (fixture.write_file("chain", &format!("chain 1 {chain}\n")), fixture.pin_reference("ACGTACGTAC").await);
        let error = fixture.store.pin_chain(&url, "new", &reference).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{chain}: {error}");
    }
}

#[tokio::test]
async fn variant_without_a_certain_spelling_is_not_lifted() {
    let whole_chain = "chain 1 chr1 10 + 0 10 chr1 10 + 0 10 1\n10\n\n";
    for (chain, other_bases, alternate, expected) in [
        (whole_chain, "GCAAAAATGC", "C", None),
        (whole_chain, "GCAAAAATGC", "<DEL>", Some(LiftError::NotSequence)),
        (whole_chain, "GCAAAACTGC", "C", Some(LiftError::ReferencesDiffer)),
        (whole_chain, "GCAAAAAAGC", "C", Some(LiftError::ReferencesDiffer)),
        ("chain 1 chr1 10 + 0 9 chr1 10 + 0 10 1\n7 0 1\n2\n", "GCAAAAAATG", "C", Some(LiftError::NotUnique)),
        ("chain 1 chr1 10 + 0 10 chr1 12 + 0 10 1\n10\n", "GCAAAAATGC", "C", Some(LiftError::ContigLengthsDiffer)),
        (&whole_chain.repeat(2), "GCAAAAATGC", "C", Some(LiftError::NotUnique)),
        ("chain 1 chr1 10 + 0 5 chr1 10 + 0 5 1\n5\n", "GCAAAAATGC", "C", Some(LiftError::Unmapped)),
    ] {
        let fixture @ Fixture { store, .. } = &Fixture::new();
        let (pin, contig) = (fixture.pin_reference("GCAAAAATGC").await, ContigKey::new("1"));
        let chain = store.pin_chain(&fixture.write_file("chain", chain), "new", &pin).await.unwrap();
        let (chain, source) = (store.open_chain(&chain).await.unwrap(), store.open_reference(&pin).await.unwrap());
        let destination = store.open_reference(&fixture.pin_reference(other_bases).await).await.unwrap();
        let variant = Variant { position: 2, reference: "CA".into(), alternate: alternate.into(), end: 3 };
        assert_eq!(
            chain.lift_variant((&contig, source.get_contig(&contig).unwrap()), &variant, &destination).err(),
            expected
        );
    }
}
