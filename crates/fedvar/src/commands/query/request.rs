//! The options that make up a request.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use fedvar_api::filter::RowFilter;
use fedvar_api::people::{PeopleCondition, PeopleOperators};
use fedvar_api::query::{Combine, GeneFeature, QueryKind, QueryRequest, SiteDetail};
use fedvar_client::Client;
use fedvar_lists::{ColumnRoles, ListParser};
use serde_json::{Map, Value};

use super::list_file::read_list;
use crate::output::{UsageError, parse_api_name, parse_assignment};

#[derive(clap::Args)]
pub struct RequestArguments {
    /// A variant (chr17:43045712:G:A, HGVS, SPDI or an rsID), a region (chr1:100-200, chr1), a gene or a protein change ('BRAF V600E'). Several
    /// arguments are a list of variants.
    #[arg(group = "input")]
    target: Vec<String>,
    /// A VCF, CSV or TSV file of variants, each of which gets an answer; - is standard input.
    #[arg(long, group = "input", value_name = "FILE")]
    variants_file: Option<PathBuf>,
    /// The roles of columns of --variants-file, by title or number, such as Result=variant,Specimen=ignore. The roles are
    /// variant, ignore, contig, position, ref, alt, locus, alleles, allele, gene, transcript, protein, rs_number, id, end,
    /// length, svlen, info, assembly and lifted. It can be repeated.
    #[arg(long, conflicts_with_all = ["target", "regions_file"], value_name = "COLUMN=ROLE,...")]
    columns: Vec<ColumnRoles>,
    /// A BED file, whose union is queried; - is standard input.
    #[arg(long, group = "input", value_name = "FILE")]
    regions_file: Option<PathBuf>,
    /// The part of a gene: gene, exon or cds [default: gene].
    #[arg(long, value_parser = parse_api_name::<GeneFeature>)]
    feature: Option<GeneFeature>,
    /// Adds this many bases at both ends of each part of a gene. 2 adds the splice sites.
    #[arg(long, value_name = "BASES")]
    padding: Option<u32>,
    /// Adds each variant's gene, transcript, consequence and HGVS descriptions.
    #[arg(long)]
    include_consequences: bool,
    /// The transcript of a c., n. or p. change, and of the consequences [default: the gene's main one].
    #[arg(long, value_name = "ID")]
    transcript: Option<String>,
    /// Consults only these sites, separated by commas.
    #[arg(long, value_delimiter = ',')]
    sites: Option<Vec<String>>,
    /// Does not consult these sites, such as your own, separated by commas.
    #[arg(long, value_delimiter = ',', value_name = "SITES")]
    exclude_sites: Option<Vec<String>>,
    /// The sites that the answer lists. With hits or none, it has numbers of datasets in place of their IDs
    /// [default: all].
    #[arg(long, value_name = "all|hits|none", value_parser = parse_api_name::<SiteDetail>)]
    site_detail: Option<SiteDetail>,
    /// Consults only these datasets, separated by commas.
    #[arg(long, value_delimiter = ',')]
    datasets: Option<Vec<String>>,
    /// Counts only records whose FILTER is PASS or missing.
    #[arg(long)]
    pass_only: bool,
    /// With high_quality, a call is missing if its GQ is below 20, its DP below 10 or its allele balance below 0.2. A call without these fields counts.
    #[arg(long, value_name = "all|high_quality", value_parser = parse_api_name::<fedvar_api::query::Calls>)]
    calls: Option<fedvar_api::query::Calls>,
    /// Counts only the people with this many alleles in the region or the gene. A hemizygous call counts as two.
    #[arg(long, value_name = "COUNT")]
    min_dosage: Option<u32>,
    /// Counts only the variants that meet a condition of the API's filter, such as consequences=lof, max_carrier_frequency=0.01 or
    /// variant_types=DEL,DUP. It can be repeated, or be a JSON object.
    #[arg(long, value_name = "FIELD=VALUE", value_parser = parse_conditions)]
    filter: Vec<Map<String, Value>>,
    /// Counts only the people with one of these values in a column of the sample sheet. Put a value with a comma in double
    /// quotation marks. COLUMN!=VALUE,... excludes values, and COLUMN>=N and COLUMN<=N bound a number. It can be repeated, or
    /// be a JSON object.
    #[arg(long, value_name = "COLUMN=VALUE,...", value_parser = parse_people_conditions)]
    people: Vec<BTreeMap<String, PeopleCondition>>,
    /// Divides a count by these columns of the sample sheet, separated by commas.
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    group_by: Option<Vec<String>>,
    /// Counts the people who carry any, or all, of the variants of a list.
    #[arg(long, value_name = "any|all", value_parser = parse_api_name::<Combine>)]
    combine: Option<Combine>,
    /// The number of rows in a table [default: 1000] or in JSON [default: all].
    #[arg(long)]
    pub limit: Option<u32>,
    /// Waits for the sites that are down or paused, by default for a day. --id gets the answer after an interruption.
    #[arg(long)]
    wait_for_sites: bool,
    /// After this time, unfinished sites are reported as incomplete [default: by plan size].
    #[arg(long, value_name = "SECONDS")]
    timeout_s: Option<f64>,
}

impl RequestArguments {
    /// Returns the request, and the row of each of its `variants`.
    pub async fn build_request(
        self,
        client: &Client,
        kind: QueryKind,
        assembly: String,
    ) -> Result<(QueryRequest, Vec<u64>)> {
        let parser = ListParser {
            assembly: Some(assembly.clone()),
            columns: ColumnRoles::concatenate(self.columns),
            names: None,
        };
        let (variants, regions) = match (self.variants_file, self.regions_file) {
            (Some(path), _) => (Some(read_list(client, &path, parser, ListParser::parse_variants).await?), None),
            (_, Some(path)) => (None, Some(read_list(client, &path, parser, ListParser::parse_regions).await?)),
            (None, None) => (None, None),
        };
        let (variants, row_numbers) = variants.map(|list| (list.entries, list.row_numbers)).unzip();
        let (target, variants) = match self.target.len() {
            0 | 1 => (self.target.into_iter().next(), variants),
            _ => (None, Some(self.target)),
        };
        let parse_filter =
            |options| serde_json::from_value::<RowFilter>(merge_conditions(options)?).context("invalid --filter");
        let filter = (!self.filter.is_empty()).then(|| parse_filter(self.filter)).transpose().map_err(UsageError)?;
        let mut people = BTreeMap::<_, PeopleOperators>::new();
        for (column, condition) in self.people.into_iter().flatten() {
            people.entry(column).or_default().merge(condition.to_operators());
        }
        let people = BTreeMap::from_iter(people.into_iter().map(|(column, operators)| (column, operators.into())));
        let request = QueryRequest {
            kind,
            assembly,
            target,
            variants,
            regions: regions.map(|list| list.entries),
            feature: self.feature,
            padding: self.padding,
            include_consequences: self.include_consequences,
            transcript: self.transcript,
            sites: self.sites,
            exclude_sites: self.exclude_sites,
            site_detail: self.site_detail,
            datasets: self.datasets,
            pass_only: self.pass_only,
            calls: self.calls,
            min_dosage: self.min_dosage,
            filter,
            people: Some(people).filter(|people| !people.is_empty()),
            group_by: self.group_by,
            combine: self.combine,
            limit: self.limit,
            timeout_s: self.timeout_s,
            wait_for_sites: self.wait_for_sites,
            ..QueryRequest::default()
        };
        Ok((request, row_numbers.unwrap_or_default()))
    }
}

fn parse_people_conditions(text: &str) -> Result<BTreeMap<String, PeopleCondition>> {
    if text.trim_start().starts_with('{') {
        return Ok(serde_json::from_str(text)?);
    }
    ensure!(text.contains('='), "expected COLUMN=VALUE, COLUMN!=VALUE, COLUMN>=N or COLUMN<=N");
    let (start, values) = parse_people(text)?;
    let column = start.strip_suffix(['<', '>', '!']).unwrap_or(&start);
    let operator = format!("{}=", &start[column.len()..]);
    let operators =
        PeopleOperators::from_comparison(&operator, values).with_context(|| format!("{operator} takes one number"))?;
    Ok([(column.trim().to_owned(), operators.into())].into())
}

/// Returns the column and its values, which are separated and quoted as in CSV. A line break also separates them.
fn parse_people(text: &str) -> Result<(String, Vec<String>)> {
    let (column, text) = parse_assignment(text)?;
    ensure!(
        text.contains('"') || !text.contains(", "),
        "a comma before a space can be a part of one value; write A,B for two values, or \"A, B\" with the double \
         quotation marks for one"
    );
    let lines = text.split(['\r', '\n']).map(str::trim).filter(|line| !line.is_empty());
    let text =
        lines.fold(
            String::new(),
            |text, line| {
                if text.is_empty() || text.ends_with(',') { text + line } else { text + "," + line }
            },
        );
    // The reader takes a quotation mark after a space for text. The segments with an odd index are quoted.
    let segments = text.split('"').enumerate().map(|(index, segment)| {
        if index % 2 == 0 && segment.trim_end().ends_with(',') { segment.trim_end() } else { segment }
    });
    let text = segments.collect::<Vec<_>>().join("\"");
    let mut reader = csv::ReaderBuilder::new().has_headers(false).trim(csv::Trim::All).from_reader(text.as_bytes());
    let values = reader.records().next().transpose()?.unwrap_or_else(|| vec![""].into());
    Ok((column, values.iter().map(String::from).collect()))
}

/// Unites the values of a repeated list, as `--people` does, and refuses any other repeated field.
fn merge_conditions(conditions: Vec<Map<String, Value>>) -> Result<Value> {
    let mut fields = Map::new();
    for (field, value) in conditions.into_iter().flatten() {
        match (fields.get_mut(&field), value) {
            (Some(Value::Array(earlier)), Value::Array(values)) => earlier.extend(values),
            (Some(earlier), value) => {
                ensure!(*earlier == value, "--filter gives {field} both {earlier} and {value}; keep one")
            }
            (None, value) => _ = fields.insert(field, value),
        }
    }
    Ok(fields.into())
}

fn parse_conditions(text: &str) -> Result<Map<String, Value>> {
    if text.trim_start().starts_with('{') {
        return Ok(serde_json::from_str(text)?);
    }
    let (field, text) = parse_assignment(text)?;
    let field = field.replace('-', "_");
    let value = match field.as_str() {
        "variant_types" | "consequences" => text.split(',').map(str::trim).collect(),
        "ref" | "alt" | "protein_change" => text.into(),
        _ => {
            // This error lists the known fields.
            serde_json::from_value::<RowFilter>(Map::from_iter([(field.clone(), Value::Null)]).into())?;
            Value::Number(text.parse().with_context(|| format!("{field} {text:?} is not a number such as 50 or 0.01"))?)
        }
    };
    Ok(Map::from_iter([(field, value)]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_of_people_can_follow_line_breaks_and_spaces() {
        for text in ["a,b", "a\nb", "a,\nb", "a\r\n\r\nb\r", "\"a\"\n\"b\"", " \"a\" , \"b\" ", "a, \"b\""] {
            assert_eq!(parse_people(&format!("group={text}")).unwrap().1, ["a", "b"], "{text}");
        }
        assert_eq!(parse_people(r#"group=a b, "c, ""d""",5""#).unwrap().1, ["a b", "c, \"d\"", "5\""]);
    }
}
