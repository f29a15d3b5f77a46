//! Reads `--variants-file` and `--regions-file`.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use fedvar_client::{Client, Method, Request};
use fedvar_lists::{ListError, ListLimits, ListParser, ListReader, ListText, TargetList};

const CHUNK_SIZE: usize = 1 << 20;

/// Downloads the assembly's names only if `parse_list` needs them.
pub async fn read_list(
    client: &Client,
    path: &Path,
    mut parser: ListParser,
    parse_list: fn(&ListParser, &ListText) -> Result<TargetList, ListError>,
) -> Result<TargetList> {
    let describe_failure = || format!("cannot read {}", path.display());
    let text = read_text(path).with_context(describe_failure)?;
    let mut outcome = parse_list(&parser, &text);
    if matches!(outcome, Err(ListError::NamesRequired)) {
        let assembly = parser.assembly.as_deref().unwrap_or_default();
        let request = Request::new(Method::GET, &["v1", "names"]).with_parameter("assembly", assembly);
        parser.names = Some(client.fetch_json(&request).await?);
        outcome = parse_list(&parser, &text);
    }
    outcome
        .map_err(|error| anyhow!(error.format_with_option("--columns ", &parser.columns)))
        .with_context(describe_failure)
}

fn read_text(path: &Path) -> Result<ListText> {
    let file: Box<dyn Read> = if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let (mut input, mut reader) = (BufReader::with_capacity(CHUNK_SIZE, file), ListReader::new(ListLimits::LOCAL));
    while !input.fill_buf()?.is_empty() {
        reader.push_bytes(input.buffer())?;
        input.consume(input.buffer().len());
    }
    Ok(reader.finish()?)
}

#[cfg(test)]
mod tests {
    use fedvar_genome::assembly::HumanAssembly;
    use fedvar_genome::assembly_names::parse_assembly_name;
    use fedvar_genome::contig::ContigKey;

    use super::*;

    #[test]
    fn lists_know_the_assemblies_that_targets_know() {
        let check_header = |header: String, name: &str| {
            let text = ListText::from_bytes(format!("{header}\n1-5-G-A").as_bytes(), ListLimits::LOCAL).unwrap();
            let list = ListParser::default().parse_variants(&text);
            assert_eq!(list.unwrap().entries, [format!("1-5-G-A ({name})")], "{header}");
        };
        let words =
            "hg19 b37 hs37d5 g1k assembly19 ncbi37 GCF_000001405.25 GCA_000001405.15 hs38DH hs38d1 hg18 hs1 mm10 mm39";
        for word in words.split(' ') {
            check_header(format!("# {word}"), parse_assembly_name(word).unwrap());
        }
        for assembly in [HumanAssembly::Grch37, HumanAssembly::Grch38] {
            for contig in (1..=22).map(|number| number.to_string()).chain(["X".into(), "Y".into()]) {
                let key = ContigKey::new(&contig);
                let (length, accession) = assembly.get_contig_length(&key).zip(assembly.get_accession(&key)).unwrap();
                check_header(format!("##contig=<ID={contig},length={length}>"), assembly.name());
                check_header(format!("##contig=<ID={accession}>"), assembly.name());
            }
        }
    }
}
