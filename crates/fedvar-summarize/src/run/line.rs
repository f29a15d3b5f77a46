//! The encoding of lines and called spans in a run.

use std::cell::RefCell;

use fedvar_evaluate::CalledSpan;
use fedvar_evaluate::sample_set::{Members, SetDecoder, encode_list};
use fedvar_evaluate::{
    Call, CallClass, ClassMembers, Detail, EvaluateError, FileColumns, Line, RowKey, SampleSet, SitesOnlyEvidence,
};
use fedvar_genome::coverage::SpanKind;
use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{read_byte_string, read_varint, read_varint_u32, write_byte_string, write_varint};

const SPAN_KINDS: [SpanKind; 3] = [SpanKind::Line, SpanKind::ReferenceBlock, SpanKind::CopyNumberBlock];

#[derive(Default)]
pub struct LineEncoder {
    classes: Vec<u8>,
    columns: SampleSet,
}

impl LineEncoder {
    /// Appends what [`StoredLine::decode`] reads.
    #[inline]
    pub fn encode_line(&mut self, file_number: u32, line: &impl Line, output: &mut Vec<u8>) {
        let has_sets = line.file().column_count > 1;
        self.classes.clear();
        let encode_class = |call, column_count, members: ClassMembers<'_>| {
            if column_count > 0 {
                CallClass { call, ..CallClass::default() }.encode(column_count, 0, &mut self.classes);
                if has_sets {
                    self.encode_members(members);
                }
            }
            Ok(())
        };
        line.visit_calls(Detail::Calls, encode_class).expect("a record has all its sets");
        let flags = u8::from(line.may_have_spans()) << 2 | line.sites_only_evidence().to_code();
        write_varint(u64::from(file_number) << 3 | u64::from(flags), output);
        write_byte_string(&self.classes, output);
    }

    fn encode_members(&mut self, members: ClassMembers<'_>) {
        self.classes.push(matches!(members, ClassMembers::Known(_)).into());
        match members {
            ClassMembers::Known(Members::List(columns)) => encode_list(columns, &mut self.classes),
            ClassMembers::Known(columns) => {
                self.columns.clear();
                self.columns.insert_members(columns);
                self.columns.encode(&mut self.classes);
            }
            ClassMembers::Remainder | ClassMembers::Unknown(_) => {}
        }
    }
}

/// What one file states about one variant.
#[derive(Clone, Copy)]
pub struct StoredLine<'a> {
    pub file_number: u32,
    pub evidence: SitesOnlyEvidence,
    /// See [`Line::may_have_spans`].
    pub may_have_spans: bool,
    classes: &'a [u8],
}

impl<'a> StoredLine<'a> {
    #[inline(always)]
    pub fn decode(input: &mut &'a [u8]) -> Option<Self> {
        let code = read_varint_u32(input)?;
        let evidence = SitesOnlyEvidence::from_code(code as u8);
        Some(Self {
            file_number: code >> 3,
            evidence,
            may_have_spans: code & 4 != 0,
            classes: read_byte_string(input)?,
        })
    }

    /// Returns the call of a file with one column, unless the line has no GT.
    #[inline(always)]
    pub fn get_only_call(mut self) -> Option<Call> {
        Some(CallClass::decode(&mut self.classes, 0)?.0.call)
    }
}

/// A line with its key and its file.
#[derive(Clone, Copy)]
pub struct RunLine<'a> {
    pub key: RowKey<'a>,
    pub line: StoredLine<'a>,
    pub file: &'a FileColumns,
    pub decoder: &'a RefCell<SetDecoder>,
}

impl Line for RunLine<'_> {
    fn key(&self) -> RowKey<'_> {
        self.key
    }

    fn file(&self) -> &FileColumns {
        self.file
    }

    fn sites_only_evidence(&self) -> SitesOnlyEvidence {
        self.line.evidence
    }

    fn may_have_spans(&self) -> bool {
        self.line.may_have_spans
    }

    fn visit_calls(
        &self,
        _: Detail,
        mut visit: impl FnMut(Call, u32, ClassMembers<'_>) -> Result<(), EvaluateError>,
    ) -> Result<(), EvaluateError> {
        let (mut input, mut decoder) = (self.line.classes, self.decoder.borrow_mut());
        let describe_malformed = || EvaluateError::Malformed { position: self.key.span.start };
        while !input.is_empty() {
            let (class, column_count) = CallClass::decode(&mut input, 0).ok_or_else(describe_malformed)?;
            let members = if self.file.column_count == 1 {
                Some(ClassMembers::Known(Members::List(&[0])))
            } else if input.split_off_first() == Some(&0) {
                Some(ClassMembers::Remainder)
            } else {
                decoder.decode_set(&mut input, self.file.column_count).map(ClassMembers::Known)
            };
            visit(class.call, column_count, members.ok_or_else(describe_malformed)?)?;
        }
        Ok(())
    }
}

/// Appends `called`, and sets `position`, the previous span's start, to its own.
#[inline]
pub fn encode_span(file_number: u32, called: &CalledSpan, position: &mut u64, output: &mut Vec<u8>) {
    write_varint(called.span.start - std::mem::replace(position, called.span.start), output);
    write_varint(called.span.end - called.span.start, output);
    write_varint(file_number.into(), output);
    let flags =
        u64::from(called.has_haploid_quality) << 3 | u64::from(called.has_low_quality) << 2 | called.kind as u64;
    write_varint(u64::from(called.column) << 12 | u64::from(called.ploidy) << 4 | flags, output);
}

/// Returns the file number and the span that [`encode_span`] wrote.
#[inline]
pub fn decode_span(input: &mut &[u8], position: &mut u64) -> Option<(u32, CalledSpan)> {
    *position += read_varint(input)?;
    let span = Interval::new(*position, *position + read_varint(input)?);
    let (file_number, code) = (read_varint_u32(input)?, read_varint(input)?);
    let kind = *SPAN_KINDS.get(code as usize & 3)?;
    Some((
        file_number,
        CalledSpan {
            column: (code >> 12) as u32,
            span,
            kind,
            ploidy: (code >> 4) as u8,
            has_low_quality: code & 4 != 0,
            has_haploid_quality: code & 8 != 0,
        },
    ))
}
