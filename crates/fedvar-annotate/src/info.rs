//! The INFO fields and the header lines that an annotation adds. They replace those of an earlier one.

use std::io::Write;

use fedvar_api::annotation::Annotation;

use crate::alleles::{Columns, split_entry, split_list};
use crate::header::{Header, LineKind};

const KEY_PREFIX: &str = "FEDVAR_";
const METADATA_PREFIX: &str = "##fedvar_annotate_";

struct Field {
    key: &'static str,
    type_name: &'static str,
    description: &'static str,
    /// Returns `None`, and appends nothing, if the value is unknown.
    append_value: fn(&Annotation, &mut Vec<u8>) -> Option<()>,
}

fn append_number(number: impl std::fmt::Display, output: &mut Vec<u8>) -> Option<()> {
    write!(output, "{number}").ok()
}

const FIELDS: [Field; 6] = [
    Field {
        key: "FEDVAR_VERDICT",
        type_name: "String",
        description: "present, absent or inconclusive",
        append_value: |annotation, output| output.write_all(annotation.verdict.name().as_bytes()).ok(),
    },
    Field {
        key: "FEDVAR_CARRIERS",
        type_name: "Integer",
        description: "People who carry the allele",
        append_value: |annotation, output| append_number(annotation.carrier_count?, output),
    },
    Field {
        key: "FEDVAR_AC",
        type_name: "Integer",
        description: "Copies of the allele",
        append_value: |annotation, output| append_number(annotation.allele_count?, output),
    },
    Field {
        key: "FEDVAR_AF",
        type_name: "Float",
        description: "Allele frequency among the called and the unlisted people",
        append_value: |annotation, output| append_number(annotation.allele_frequency?, output),
    },
    Field {
        key: "FEDVAR_HOMOZYGOUS",
        type_name: "Integer",
        description: "Carriers with two or more copies and no other allele",
        append_value: |annotation, output| append_number(annotation.homozygous_count?, output),
    },
    Field {
        key: "FEDVAR_PEOPLE",
        type_name: "Integer",
        description: "People whose files cover the variant, and its carriers",
        append_value: |annotation, output| append_number(annotation.sample_count, output),
    },
];

/// A record has a flag if any of its alleles does.
struct Flag {
    key: &'static str,
    description: &'static str,
    is_set: fn(&Annotation) -> bool,
}

const FLAGS: [Flag; 2] = [
    Flag {
        key: "FEDVAR_PARTIAL",
        description: "An incomplete site is in no count of this record",
        is_set: |annotation| annotation.is_partial,
    },
    Flag {
        key: "FEDVAR_UNLIFTED",
        description: "An allele does not lift to the assembly of some datasets, which were not consulted for it",
        is_set: |annotation| annotation.is_unlifted,
    },
];

pub fn is_own_key(key: &[u8]) -> bool {
    key.starts_with(KEY_PREFIX.as_bytes())
        && (FLAGS.iter().any(|flag| flag.key.as_bytes() == key)
            || FIELDS.iter().any(|field| field.key.as_bytes() == key))
}

/// `metadata` has the name and the value of each line that describes the annotation.
pub fn add_header_lines(header: &mut Header, metadata: &[(&str, String)]) {
    let fields = FIELDS.iter().map(|field| (field.key, "A", field.type_name, field.description));
    for (key, number, type_name, description) in
        fields.chain(FLAGS.iter().map(|flag| (flag.key, "0", "Flag", flag.description)))
    {
        header.remove_definition(LineKind::Info, key);
        header
            .append_line(&format!("##INFO=<ID={key},Number={number},Type={type_name},Description=\"{description}\">"));
    }
    header.remove_lines(METADATA_PREFIX);
    for (name, value) in metadata {
        header.append_line(&format!("{METADATA_PREFIX}{name}={}", value.replace(char::is_control, " ")));
    }
}

/// Appends the INFO entries for `annotations`, which has one item for each ALT, and at least one.
pub fn append_entries(annotations: &[Option<Annotation>], output: &mut Vec<u8>) {
    for (field_index, field) in FIELDS.iter().enumerate() {
        output.extend((field_index > 0).then_some(b';'));
        output.extend(field.key.as_bytes());
        for (index, annotation) in annotations.iter().enumerate() {
            output.push(if index == 0 { b'=' } else { b',' });
            if annotation.as_ref().and_then(|annotation| (field.append_value)(annotation, output)).is_none() {
                output.push(b'.');
            }
        }
    }
    for flag in FLAGS.iter().filter(|flag| annotations.iter().flatten().any(flag.is_set)) {
        output.push(b';');
        output.extend(flag.key.as_bytes());
    }
}

/// Appends `line`, which has `columns` and no terminator, with the entries for `annotations`.
pub fn append_line(line: &[u8], columns: &Columns<'_>, annotations: &[Option<Annotation>], output: &mut Vec<u8>) {
    if annotations.is_empty() {
        return output.extend(line);
    }
    output.extend(&line[..line.len() - columns.samples.len() - columns.info.len()]);
    let entries = split_list(columns.info.strip_suffix(b";").unwrap_or(columns.info), b';');
    for entry in entries.filter(|entry| !(entry.starts_with(KEY_PREFIX.as_bytes()) && is_own_key(split_entry(entry).0)))
    {
        output.extend(entry);
        output.push(b';');
    }
    append_entries(annotations, output);
    output.extend(columns.samples);
}
