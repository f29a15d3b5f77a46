use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use fedvar_genome::contig::ContigKey;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::strand::reverse_complement;
use fedvar_genome::target::parse_variant;
use fedvar_genome::variant::Variant;
use fedvar_reference::{LiftError, Reference, ReferenceStore};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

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

fn apply_variant(sequence: &str, variant: &Variant) -> String {
    [&sequence[..variant.position as usize - 1], &variant.alternate, &sequence[variant.end as usize..]].concat()
}

/// Source bases 1-100 are shifted by 5, 101-120 are deleted, 121-200 are kept and 201-300 are inverted.
/// Base 50 differs, and 151-160 also map to a second place. The bases `N` keep each repeat inside its block.
#[tokio::test]
async fn lifted_variant_has_the_same_effect_on_its_block() {
    let chain = "# note\nchain 9 1 300 + 0 200 chr1 285 + 5 185 1\n100 20 0\n80\n\n\
        chain 9 1 300 + 200 300 chr1 285 - 0 100 2\n100\n\nchain 9 1 300 + 150 160 chr1 285 + 0 10 3\n10\n";
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..10 {
        let mut source: String = (0..300).map(|_| char::from(b"AAACGT"[random.random_range(0..6)])).collect();
        [0, 99, 120, 199, 200, 299].into_iter().for_each(|index| source.replace_range(index..=index, "N"));
        let mut other = ["GGGGG", &source[..100], &source[120..200], &reverse_complement(&source[200..])].concat();
        other.replace_range(54..55, &reverse_complement(&source[49..50]));
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let store = ReferenceStore::new(directories[0].path());
        let mut pins = Vec::new();
        for (directory, bases) in directories.iter().zip([&source, &other]) {
            let index = format!("1\t{0}\t3\t{0}\t{0}\n", bases.len());
            pins.push(
                store.pin_reference(&write_reference(directory.path(), &format!(">1\n{bases}"), &index)).await.unwrap(),
            );
        }
        let url = write_file(directories[0].path(), "chain", chain);
        assert!(store.pin_chain(&url, "other", &pins[1]).await.unwrap_err().to_string().contains("direction"));
        let chain = store.open_chain(&store.pin_chain(&url, "source", &pins[0]).await.unwrap()).await.unwrap();
        let (sequence, destination) = (source.as_bytes().to_vec(), store.open_reference(&pins[1]).await.unwrap());
        let mut lifted_count = 0;
        for (position, change) in
            (2..299).flat_map(|position| ["del", "dup", "delinsGTG"].map(|change| (position, change)))
        {
            let variant = parse_variant(&format!("1:g.{position}{change}")).unwrap().normalize(Some(&sequence));
            assert_eq!(variant.is_err(), change == "dup" && sequence[position - 1] == b'N', "{position}{change}");
            let Ok(variant) = variant else { continue };
            let lifted = chain.lift_variant((&ContigKey::new("1"), &sequence), &variant, &destination);
            match position {
                50 => assert_eq!(lifted, Err(LiftError::ReferencesDiffer)),
                101..=120 => assert_eq!(lifted, Err(LiftError::Unmapped)),
                151..=160 => assert_eq!(lifted, Err(LiftError::NotUnique)),
                _ => {}
            }
            let Ok((_, lifted)) = lifted else { continue };
            let (changed_source, changed_other) = (apply_variant(&source, &variant), apply_variant(&other, &lifted));
            let block =
                [0..49, 50..100, 120..200, 200..300].into_iter().find(|block| block.contains(&(position - 1))).unwrap();
            let expected = &changed_source[block.start..block.end + changed_source.len() - source.len()];
            let changed_other = if position > 200 { reverse_complement(&changed_other) } else { changed_other };
            assert!(changed_other.contains(expected), "{variant:?} became {lifted:?}");
            lifted_count += 1;
        }
        assert!(lifted_count > 700, "{lifted_count}");
    }
}

#[tokio::test]
async fn bases_of_a_rewritten_file_are_never_returned() {
    let directory = tempfile::tempdir().unwrap();
    let (store, path) = (ReferenceStore::new(directory.path()), directory.path().join("reference.fa"));
    let pin = store.pin_reference(&write_reference(directory.path(), FASTA, INDEX)).await.unwrap();
    let (reference, modified_at) = (store.open_reference(&pin).await.unwrap(), path.metadata().unwrap().modified());
    write_reference(directory.path(), &FASTA.replace("GG", "GA"), INDEX);
    std::fs::File::open(&path).unwrap().set_modified(modified_at.unwrap()).unwrap();
    assert!(std::thread::spawn(move || read_contig(&reference, "MT")).join().is_err());
    assert!(store.open_reference(&pin).await.err().unwrap().to_string().contains("changed"));
}

#[tokio::test]
async fn download_of_other_content_keeps_the_pinned_copy() {
    let directory = tempfile::tempdir().unwrap();
    let store = ReferenceStore::new(directory.path());
    let mut pins = Vec::new();
    for text in [FASTA.to_owned(), FASTA.replace("GG", "GA")] {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        encoder.write_all(text.as_bytes()).unwrap();
        write_file(directory.path(), "reference.fa.gz.fai", INDEX);
        let url = write_file(directory.path(), "reference.fa.gz", encoder.finish().unwrap());
        pins.push(store.pin_reference(&url).await.unwrap());
    }
    assert_eq!(read_contig(&ReferenceStore::new(directory.path()).open_reference(&pins[0]).await.unwrap(), "MT"), "GG");
}
