use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::ContigSequence;
use fedvar_reference::{Feature, Reference, ReferenceStore};

const FASTA: &str = ">chr1 first\nACGT\nacgt\nAC\n>chrM\nGG\n";
const INDEX: &str = "chr1\t10\t12\t4\t5\nchrM\t2\t31\t2\t3\n";

fn write_file(directory: &Path, name: &str, content: impl AsRef<[u8]>) -> String {
    std::fs::write(directory.join(name), content).unwrap();
    url::Url::from_file_path(directory.join(name)).unwrap().into()
}

fn write_reference(directory: &Path, fasta: &str, index: &str) -> String {
    write_file(directory, "reference.fa.fai", index);
    write_file(directory, "reference.fa", fasta)
}

fn read_contig(reference: &Reference, name: &str) -> String {
    let contig = reference.get_contig(&ContigKey::new(name)).unwrap();
    let bases: Vec<u8> = (0..20).filter_map(|position| contig.get_base(position)).collect();
    for (position, length) in
        (0..20).chain([u64::MAX]).flat_map(|position| (0..20).map(move |length| (position, length)))
    {
        assert_eq!(contig.read_bases_after(position, length), bases.read_bases_after(position, length));
    }
    String::from_utf8(bases).unwrap()
}

#[tokio::test]
async fn digest_depends_on_bases_and_not_on_layout() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let pin = ReferenceStore::new(path).pin_reference(&write_reference(path, FASTA, INDEX)).await.unwrap();

    write_reference(path, ">MT\r\nGG\r\n>1\r\nACGTAC\r\nGTAC", "MT\t2\t5\t2\t4\n1\t10\t13\t6\t8\n");
    assert_eq!(read_contig(&ReferenceStore::new(path).open_reference(&pin).await.unwrap(), "chr1"), "ACGTACGTAC");

    write_reference(path, &FASTA.replace("GG", "GA"), INDEX);
    assert!(ReferenceStore::new(path).open_reference(&pin).await.err().unwrap().to_string().contains("changed"));
}

#[tokio::test]
async fn stale_index_is_rejected() {
    let directory = tempfile::tempdir().unwrap();
    for index in [
        "chr1\t8\t12\t4\t5\n",
        "chr1\t10\t13\t4\t5\n",
        "chr2\t10\t12\t4\t5\n",
        "chr1\t12\t12\t12\t13\n",
        "chr1\t10\t12\t0\t0\n",
        "",
    ] {
        let url = write_reference(directory.path(), FASTA, index);
        assert!(ReferenceStore::new(directory.path()).pin_reference(&url).await.is_err(), "{index:?}");
    }
}

#[tokio::test]
async fn compressed_reference_is_downloaded() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/reference.fa.gz", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let request: String =
                BufReader::new(&socket).lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
            socket.write_all(b"HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n").unwrap();
            if request.contains(".fai") {
                socket.write_all(INDEX.as_bytes()).unwrap();
            } else {
                flate2::write::GzEncoder::new(socket, Default::default()).write_all(FASTA.as_bytes()).unwrap();
            }
        }
    });
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let pin = ReferenceStore::new(directories[0].path()).pin_reference(&url).await.unwrap();
    let reference = ReferenceStore::new(directories[1].path()).open_reference(&pin).await.unwrap();
    assert_eq!(read_contig(&reference, "MT"), "GG");
}

#[tokio::test]
async fn gff3_and_gtf_give_the_same_intervals() {
    let gff3 = "##gff-version 3
chr1 . exon 100 150 . + . Parent=t1,t2
chr1 . gene 100 900 . + . ID=gene:ENSG1;Name=ABC1;gene_id=ENSG1.4
chr1 . mRNA 100 900 . + . ID=t1;Parent=gene:ENSG1
chr1 . mRNA 100 200 . + . ID=t2;Parent=gene:ENSG1
chr1 . exon 140 200 . + . Parent=t2
chr1 . exon 800 900 . + . Parent=t1
chr1 . CDS 810 842 . + 0 ID=c1;Parent=t1
"
    .replace(' ', "\t");
    let gtf = [("exon", 100, 150), ("exon", 140, 200), ("exon", 800, 900), ("CDS", 810, 839), ("stop_codon", 840, 842)]
        .map(|(kind, start, end)| {
            format!("1\t.\t{kind}\t{start}\t{end}\t.\t+\t.\tgene_id \"ENSG1.4\"; gene_name \"ABC1\";\n")
        })
        .concat();
    let directory = tempfile::tempdir().unwrap();
    let store = ReferenceStore::new(directory.path());
    for text in [gff3, gtf] {
        let pin = store.pin_annotation(&write_file(directory.path(), "genes.txt", text)).await.unwrap();
        let annotation = store.open_annotation(&pin).await.unwrap();
        let [locus] = annotation.find_gene("abc1")[..] else { panic!("expected one locus") };
        assert_eq!(locus.get_intervals(Feature::Gene), [Interval::new(100, 900)]);
        assert_eq!(locus.get_intervals(Feature::Exon), [Interval::new(100, 200), Interval::new(800, 900)]);
        assert_eq!(locus.get_intervals(Feature::Cds), [Interval::new(810, 842)]);
        assert_eq!(annotation.find_gene("ENSG1"), [locus]);
        assert!(annotation.find_gene("ABC2").is_empty());
    }
}
