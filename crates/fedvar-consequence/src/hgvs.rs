//! The HGVS description of a variant on a transcript.

use std::fmt::{self, Write};

use fedvar_genome::strand::complement_base;

use crate::edit::{Edit, Span};
use crate::model::TranscriptModel;

impl TranscriptModel {
    /// Writes a description such as `c.1799T>A`, or nothing if a base of it is outside the transcript.
    pub(crate) fn write_hgvs(&self, edit: &Edit, text: &mut impl Write) -> fmt::Result {
        let (Span { start, end }, inserted) = (edit.get_span(edit.max_shift), edit.get_inserted(edit.max_shift));
        let is_inverted = || edit.deleted.iter().rev().map(|&base| complement_base(base)).eq(inserted.iter().copied());
        let (span, operation, bases) = match (edit.deleted.len(), inserted.len()) {
            (1, 1) => (start..end, ">", &inserted[..]),
            (_, 0) => (start..end, "del", &[][..]),
            (0, length) if edit.max_shift >= length => (start - length as i64..end, "dup", &[][..]),
            (0, _) => (start - 1..end + 1, "ins", &inserted[..]),
            _ if is_inverted() => (start..end, "inv", &[][..]),
            _ => (start..end, "delins", &inserted[..]),
        };
        if span.start < self.get_span().start || span.end > self.get_span().end {
            return Ok(());
        }
        text.write_str(if self.coding.is_some() { "c." } else { "n." })?;
        self.write_position(span.start, text)?;
        if span.end - span.start > 1 {
            text.write_char('_')?;
            self.write_position(span.end - 1, text)?;
        }
        if operation == ">" {
            text.write_char(edit.deleted[0].into())?;
        }
        text.write_str(operation)?;
        bases.iter().try_for_each(|&base| text.write_char(base.into()))
    }

    /// A base in the middle of an intron counts from the previous exon.
    fn write_position(&self, coordinate: i64, text: &mut impl Write) -> fmt::Result {
        let exon_index = self.find_exon_index(coordinate);
        let exon = &self.exons[exon_index];
        let distance = (coordinate - (exon.span.end - 1)).max(0);
        let (index, offset) = match self.exons.get(exon_index + 1) {
            Some(next) if next.span.start - coordinate < distance => (next.first_index, coordinate - next.span.start),
            _ => (exon.first_index + coordinate - distance - exon.span.start, distance),
        };
        match self.coding.as_ref().map(|coding| &coding.indexes) {
            None => write!(text, "{}", index + 1),
            Some(coding) if index < coding.start => write!(text, "{}", index - coding.start),
            Some(coding) if index >= coding.end => write!(text, "*{}", index - coding.end + 1),
            Some(coding) => write!(text, "{}", index - coding.start + 1),
        }?;
        if offset == 0 { Ok(()) } else { write!(text, "{offset:+}") }
    }
}
