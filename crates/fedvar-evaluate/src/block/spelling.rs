//! Gives the rows of an older summary the ALTs and the facts that the decoder gives today.

use std::collections::BTreeMap;

use fedvar_genome::allele_spelling::canonicalize_alternate;
use fedvar_genome::variant_type::TypeSet;
use fedvar_genome::varint::{write_byte_string, write_varint};

use super::{Block, Detail, Row};
use crate::EvaluateError;
use crate::build::RowDraft;
use crate::call::CallClass;
use crate::sample_set::SetDecoder;
use crate::strata::Strata;

impl Block {
    /// Applies [`canonicalize_alternate`] to each row, and merges the rows that are then one variant. `strata` are
    /// those of the summary. With `has_withdrawals`, also applies [`Row::share_evidence`].
    pub fn upgrade_rows(self, strata: &Strata, has_withdrawals: bool) -> Result<Self, EvaluateError> {
        let (mut reader, callability) = self.split_content()?;
        let (mut position, mut entries) = (reader.position, Vec::new());
        while let Some(row) = reader.read_row()? {
            let classes = if has_withdrawals { row.share_evidence(strata)? } else { None };
            entries.push((row, canonicalize_alternate(row.key.alternate), classes));
        }
        if entries.iter().all(|(_, alternate, classes)| alternate.is_none() && classes.is_none()) {
            return Ok(self);
        }
        let mut rows: Vec<Row<'_>> = Vec::with_capacity(entries.len());
        for (row, alternate, classes) in &entries {
            let mut key = row.key;
            key.alternate = alternate.as_deref().unwrap_or(key.alternate);
            rows.push(Row { key, classes: classes.as_deref().unwrap_or(row.classes), ..*row });
        }
        rows.sort_by_key(|row| row.key.sort_key());
        let (mut content, mut encoded_rows) = (Vec::new(), Vec::new());
        write_varint(self.interval.start - position, &mut content);
        for rows in rows.chunk_by(|left, right| left.key.sort_key() == right.key.sort_key()) {
            match rows {
                [row] => row.encode(&mut position, &mut encoded_rows),
                _ => encode_merged_rows(rows, strata, &mut position, &mut encoded_rows)?,
            }
        }
        write_byte_string(&encoded_rows, &mut content);
        content.extend(callability);
        Ok(Self::new(self.interval, self.detail, content.into()))
    }
}

impl Row<'_> {
    /// Version 3 gives each person of a file the evidence of its lines without GT. Returns the encoded classes in which
    /// that of multi-sample files is shared, if there is any. The evidence of a structural variant can be a person's CN.
    fn share_evidence(&self, strata: &Strata) -> Result<Option<Vec<u8>>, EvaluateError> {
        if !TypeSet::SMALL.contains(self.key.classify()) || !self.has_uncounted_evidence(false)? {
            return Ok(None);
        }
        let (mut classes, mut previous_stratum) = (Vec::new(), 0);
        self.visit_classes(|mut class, person_count| {
            if (class.stratum as usize) < strata.person_counts().len()
                && strata.get_profiles(class.stratum).iter().any(|profile| !profile.is_single_sample)
            {
                class.call.share_evidence();
            }
            class.encode(person_count, std::mem::replace(&mut previous_stratum, class.stratum), &mut classes);
            Ok(())
        })?;
        Ok(Some(classes))
    }
}

/// Appends one row with the people of all `rows`, as [`Row::encode`] does.
fn encode_merged_rows(
    rows: &[Row<'_>],
    strata: &Strata,
    position: &mut u64,
    output: &mut Vec<u8>,
) -> Result<(), EvaluateError> {
    let (mut merged, mut classes, mut decoder) = (rows[0], BTreeMap::<_, CallClass>::new(), SetDecoder::default());
    for row in rows {
        merged.key.attributes = merged.key.attributes.merge(row.key.attributes);
        merged.sites_only_evidence = merged.sites_only_evidence.max(row.sites_only_evidence);
        row.visit_people(strata, &mut decoder, |person, class| {
            classes.entry(person).and_modify(|total| total.call = total.call.merge(&class.call)).or_insert(class);
        })?;
    }
    let mut draft = RowDraft::default();
    for (person, class) in classes {
        if class.stratum as usize >= strata.person_counts().len() {
            return Err(EvaluateError::Malformed { position: merged.key.span.start });
        }
        let entry = draft.find_class(class);
        entry.person_count += 1;
        entry.list.push(person.0);
    }
    draft.encode(Detail::Calls, strata);
    Row { classes: &draft.encoded_classes, sets: &draft.encoded_sets, ..merged }.encode(position, output);
    Ok(())
}
