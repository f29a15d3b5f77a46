//! `fedvar-lists` for the page. One instance of the module reads one file.
//!
//! The caller writes a function's input to [`resize_buffer`]. The function replaces it with the JSON `{"value": ...}` or
//! `{"error": "..."}`, and returns its size, with which [`resize_buffer`] returns the output.

use std::cell::RefCell;
use std::error::Error;

use fedvar_lists::{ListError, ListLimits, ListParser, ListReader, ListText, Role};
use serde_json::{Value, json};

#[derive(Default)]
struct ListState {
    reader: Option<ListReader>,
    text: Option<ListText>,
    parser: ListParser,
}

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = RefCell::default();
    static STATE: RefCell<ListState> = RefCell::default();
}

fn run_function(function: impl FnOnce(&mut ListState, &[u8]) -> Result<Value, Box<dyn Error>>) -> usize {
    BUFFER.with_borrow_mut(|buffer| {
        let output = match STATE.with_borrow_mut(|state| function(state, buffer)) {
            Ok(value) => ("value", value),
            Err(error) => ("error", error.to_string().into()),
        };
        *buffer = Value::from_iter([output]).to_string().into_bytes();
        buffer.len()
    })
}

fn create_reader() -> ListReader {
    ListReader::new(ListLimits::LOCAL).with_genotypes()
}

#[unsafe(no_mangle)]
pub extern "C" fn resize_buffer(size: usize) -> *mut u8 {
    BUFFER.with_borrow_mut(|buffer| {
        buffer.resize(size, 0);
        buffer.as_mut_ptr()
    })
}

/// Takes the next bytes of the file.
#[unsafe(no_mangle)]
pub extern "C" fn push_bytes() -> usize {
    run_function(|state, bytes| Ok(state.reader.get_or_insert_with(create_reader).push_bytes(bytes)?.into()))
}

#[unsafe(no_mangle)]
pub extern "C" fn finish_file() -> usize {
    run_function(|state, _| {
        state.text = Some(state.reader.take().unwrap_or_else(create_reader).finish()?);
        Ok(Value::Null)
    })
}

/// Takes the body of `GET /v1/names`.
#[unsafe(no_mangle)]
pub extern "C" fn set_names() -> usize {
    run_function(|state, json| {
        state.parser.names = Some(serde_json::from_slice(json)?);
        Ok(Value::Null)
    })
}

/// Takes `[assembly, columns, is_bed]`. Returns the page's `ParsedList`, or `null` if the list needs [`set_names`].
#[unsafe(no_mangle)]
pub extern "C" fn parse_list() -> usize {
    run_function(|ListState { text, parser, .. }, json| {
        let (assembly, columns, is_bed): (Option<String>, String, bool) = serde_json::from_slice(json)?;
        let names = parser.names.take().filter(|_| parser.assembly == assembly);
        *parser = ListParser { assembly, columns: columns.parse()?, names };
        let text = text.as_ref().ok_or("finish_file was not called")?;
        let mut output = match if is_bed { parser.parse_regions(text) } else { parser.parse_variants(text) } {
            Ok(list) => json!({"list": list}),
            Err(ListError::NamesRequired) => return Ok(Value::Null),
            Err(error) => json!({"refusal": error.to_string(), "undecided_columns": error.list_undecided_columns()}),
        };
        output["columns"] = json!(if is_bed || text.is_vcf() { Vec::new() } else { parser.preview_columns(text) });
        output["roles"] = Role::NAMES.iter().map(|(_, name)| *name).collect();
        Ok(output)
    })
}

/// Takes the text of the search box.
#[unsafe(no_mangle)]
pub extern "C" fn is_table_row() -> usize {
    run_function(|_, text| Ok(fedvar_lists::is_table_row(str::from_utf8(text)?).into()))
}
