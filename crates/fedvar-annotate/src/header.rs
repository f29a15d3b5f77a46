//! A file's header as its original lines, and the dictionaries by which BCF records refer to them.

use std::borrow::Cow;
use std::io::{BufRead, Read};

use anyhow::{Context, Result, ensure};
use fedvar_formats::find_field;
use foldhash::HashMap;

use crate::input::append_bytes;

const BCF_MAGIC: &[u8; 5] = b"BCF\x02\x02";
const VCF_MAGIC: &[u8] = b"##fileformat=VCF";
const FIXED_COLUMN_COUNT: usize = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LineKind {
    Contig,
    Filter,
    Info,
    Format,
}

impl LineKind {
    const ALL: [Self; 4] = [Self::Contig, Self::Filter, Self::Info, Self::Format];

    pub fn name(self) -> &'static str {
        match self {
            Self::Contig => "contig",
            Self::Filter => "FILTER",
            Self::Info => "INFO",
            Self::Format => "FORMAT",
        }
    }

    /// Returns the line that declares `id`, which only the records name. Its values stay text.
    pub fn format_default_line(self, id: &str) -> String {
        let fields = match self {
            Self::Contig => "",
            Self::Filter => r#",Description="Undeclared""#,
            Self::Info | Self::Format => r#",Number=.,Type=String,Description="Undeclared""#,
        };
        format!("##{}=<ID={id}{fields}>", self.name())
    }
}

/// A flag has the type `Text`, and no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FieldType {
    Integer,
    Float,
    Text,
}

#[derive(Clone, Copy, Debug)]
pub struct Definition {
    pub index: u32,
    pub field_type: FieldType,
}

/// Assigns indexes in the order of the lines, unless a line has `IDX` (VCF 4.5, section 6.2.1).
#[derive(Default)]
struct Dictionary {
    indexes: HashMap<String, u32>,
    ids: HashMap<u32, String>,
    next_index: u32,
}

impl Dictionary {
    fn insert(&mut self, id: &str, declared_index: Option<u32>) -> u32 {
        *self.indexes.entry(id.to_owned()).or_insert_with(|| {
            let index = declared_index.unwrap_or(self.next_index);
            self.next_index = self.next_index.max(index.saturating_add(1));
            self.ids.insert(index, id.to_owned());
            index
        })
    }
}

struct Line {
    /// With its terminator.
    content: Vec<u8>,
    /// The index of what it declares.
    index: Option<u32>,
}

#[derive(Default)]
pub struct Header {
    pub is_bcf: bool,
    /// From VCF 4.4, the first allele of GT has a phase too.
    pub has_leading_phase: bool,
    pub sample_count: usize,
    pub contig_lengths: HashMap<String, u64>,
    lines: Vec<Line>,
    column_line: Vec<u8>,
    contigs: Dictionary,
    keys: Dictionary,
    /// By [`LineKind`].
    definitions: [HashMap<Vec<u8>, Definition>; 4],
}

/// Returns the content of `line` and its terminator.
pub fn split_terminator(line: &[u8]) -> (&[u8], &[u8]) {
    let content = line.strip_suffix(b"\n").unwrap_or(line);
    line.split_at(content.strip_suffix(b"\r").unwrap_or(content).len())
}

impl Header {
    pub fn read(mut stream: impl BufRead) -> Result<Self> {
        let mut prefix = Vec::new();
        stream.by_ref().take(BCF_MAGIC.len() as u64).read_to_end(&mut prefix)?;
        if prefix != BCF_MAGIC {
            return Self::read_text(prefix.chain(stream));
        }
        let (mut size_field, mut text) = ([0; 4], Vec::new());
        stream.read_exact(&mut size_field)?;
        append_bytes(stream, u32::from_le_bytes(size_field) as usize, &mut text)?;
        let text = text.split(|&byte| byte == 0).next().unwrap_or_default();
        Ok(Self { is_bcf: true, ..Self::read_text(text)? })
    }

    fn read_text(mut stream: impl BufRead) -> Result<Self> {
        let (mut header, mut line) = (Self::default(), Vec::new());
        stream.by_ref().take(VCF_MAGIC.len() as u64).read_to_end(&mut line)?;
        ensure!(line == VCF_MAGIC, "the file is neither BCF 2.2 nor VCF that starts with ##fileformat");
        stream.read_until(b'\n', &mut line)?;
        header.has_leading_phase = line[VCF_MAGIC.len()..] >= b"v4.4"[..];
        let index = header.keys.insert("PASS", Some(0));
        header.definitions[LineKind::Filter as usize]
            .insert("PASS".into(), Definition { index, field_type: FieldType::Text });
        while !line.starts_with(b"#CHROM") {
            ensure!(matches!(line.first(), Some(b'#' | b'\n' | b'\r')), "the header has no #CHROM line");
            header.push_line(std::mem::take(&mut line));
            stream.read_until(b'\n', &mut line)?;
        }
        let column_count = line.trim_ascii_end().split(|&byte| byte == b'\t').count();
        Ok(Self { sample_count: column_count.saturating_sub(FIXED_COLUMN_COUNT), column_line: line, ..header })
    }

    fn push_line(&mut self, content: Vec<u8>) {
        let index = self.declare_id(&String::from_utf8_lossy(&content));
        self.lines.push(Line { content, index });
    }

    fn declare_id(&mut self, line: &str) -> Option<u32> {
        let (name, fields) = line.strip_prefix("##")?.split_once("=<")?;
        let (kind, id) = (LineKind::ALL.into_iter().find(|kind| kind.name() == name)?, find_field(fields, "ID")?);
        let dictionary = if kind == LineKind::Contig { &mut self.contigs } else { &mut self.keys };
        let index = dictionary.insert(id, find_field(fields, "IDX").and_then(|index| index.parse().ok()));
        let field_type = match find_field(fields, "Type") {
            Some("Integer") => FieldType::Integer,
            Some("Float") => FieldType::Float,
            _ => FieldType::Text,
        };
        self.definitions[kind as usize].entry(id.into()).or_insert(Definition { index, field_type });
        let length = find_field(fields, "length").and_then(|length| length.parse().ok());
        self.contig_lengths.extend(length.filter(|_| kind == LineKind::Contig).map(|length| (id.to_owned(), length)));
        Some(index)
    }

    /// Adds a line before the `#CHROM` line, with the terminator of the first.
    pub fn append_line(&mut self, text: &str) {
        self.push_line([text.as_bytes(), split_terminator(&self.lines[0].content).1].concat());
    }

    /// The ID of a removed line keeps its index, because records can refer to it.
    pub fn remove_lines(&mut self, prefix: &str) {
        self.lines.retain(|line| !line.content.starts_with(prefix.as_bytes()));
    }

    pub fn remove_definition(&mut self, kind: LineKind, id: &str) {
        self.remove_lines(&format!("##{}=<ID={id},", kind.name()));
        self.definitions[kind as usize].remove(id.as_bytes());
    }

    pub fn count_lines(&self) -> u64 {
        self.lines.len() as u64 + 1
    }

    /// Returns the lines before the `#CHROM` line.
    pub fn list_lines(&self) -> impl Iterator<Item = Cow<'_, str>> {
        self.lines.iter().map(|line| String::from_utf8_lossy(split_terminator(&line.content).0))
    }

    pub fn find_definition(&self, kind: LineKind, id: &[u8]) -> Option<Definition> {
        self.definitions[kind as usize].get(id).copied()
    }

    pub fn get_id(&self, kind: LineKind, index: u32) -> Result<&str> {
        let dictionary = if kind == LineKind::Contig { &self.contigs } else { &self.keys };
        let id =
            dictionary.ids.get(&index).with_context(|| format!("the header has no {} with index {index}", kind.name()));
        id.map(String::as_str)
    }

    pub fn encode_as_vcf(&self) -> Vec<u8> {
        let mut text = Vec::new();
        for Line { content, index } in &self.lines {
            let field = index.filter(|_| self.is_bcf).map(|index| format!(",IDX={index}>"));
            match field.and_then(|field| content.trim_ascii_end().strip_suffix(field.as_bytes())) {
                Some(prefix) => text.extend([prefix, b">\n"].concat()),
                None => text.extend(content),
            }
        }
        text.extend(&self.column_line);
        text.extend((self.is_bcf && !text.ends_with(b"\n")).then_some(b'\n'));
        text
    }

    /// States each index, so that none depends on the lines that were removed or that a reader skips.
    pub fn encode_as_bcf(&self) -> Result<Vec<u8>> {
        let mut text = Vec::new();
        for (line, content) in self.lines.iter().zip(self.list_lines()).filter(|(_, content)| !content.is_empty()) {
            let index = line.index.filter(|_| find_field(&content, "IDX").is_none());
            match index.zip(line.content.trim_ascii_end().strip_suffix(b">")) {
                Some((index, prefix)) => text.extend([prefix, format!(",IDX={index}>").as_bytes()].concat()),
                None => text.extend(split_terminator(&line.content).0),
            }
            text.push(b'\n');
        }
        text.extend(self.column_line.trim_ascii_end());
        text.extend(b"\n\0");
        let size = u32::try_from(text.len()).context("the header is too large for BCF")?;
        Ok([&BCF_MAGIC[..], &size.to_le_bytes(), &text].concat())
    }
}
