//! `fedvar-lists` as the Python module `fedvar._native`. `_native.pyi` has its types. Each failure is a `ValueError`.

#[pyo3::pymodule]
mod _native {
    use fedvar_lists::{ColumnRoles, ListError, ListLimits, ListParser, ListReader, PartLimits, RecordKey};
    use pyo3::exceptions::PyValueError;
    use pyo3::prelude::*;

    /// The entries of a list, and their row numbers.
    type Entries = (Vec<String>, Vec<u64>);

    #[pymodule_export]
    const MAX_LIST_LENGTH: usize = PartLimits::new(false).entry_count;
    #[pymodule_export]
    const MAX_GROUPED_LIST_LENGTH: usize = PartLimits::new(true).entry_count;
    #[pymodule_export]
    const MAX_PART_SIZE: usize = PartLimits::new(false).size;

    fn convert_error(error: impl ToString) -> PyErr {
        PyValueError::new_err(error.to_string())
    }

    #[derive(FromPyObject)]
    enum Columns {
        Text(String),
        Pairs(Vec<(String, String)>),
    }

    impl Columns {
        fn parse_roles(self) -> Result<ColumnRoles, ListError> {
            match self {
                Self::Text(text) => text.parse(),
                Self::Pairs(pairs) => {
                    let mut roles = ColumnRoles::default();
                    pairs.iter().try_for_each(|(column, role)| roles.insert_role(column, role))?;
                    Ok(roles)
                }
            }
        }
    }

    #[pyclass]
    struct ListFile {
        text: fedvar_lists::ListText,
        parser: ListParser,
    }

    #[pymethods]
    impl ListFile {
        #[new]
        fn new(chunks: &Bound<'_, PyAny>, assembly: Option<String>, columns: Columns) -> PyResult<Self> {
            let parser = ListParser { assembly, columns: columns.parse_roles().map_err(convert_error)?, names: None };
            let mut reader = ListReader::new(ListLimits::LOCAL);
            for chunk in chunks.try_iter()? {
                reader.push_bytes(chunk?.extract()?).map_err(convert_error)?;
                chunks.py().check_signals()?;
            }
            Ok(Self { text: reader.finish().map_err(convert_error)?, parser })
        }

        fn set_names(&mut self, json: &[u8]) -> PyResult<()> {
            self.parser.names = Some(serde_json::from_slice(json).map_err(convert_error)?);
            Ok(())
        }

        /// Returns `None` if the list needs `set_names`.
        fn parse_entries(&self, python: Python<'_>, is_bed: bool) -> PyResult<Option<Entries>> {
            let parse_list = if is_bed { ListParser::parse_regions } else { ListParser::parse_variants };
            match python.detach(|| parse_list(&self.parser, &self.text)) {
                Ok(list) => Ok(Some((list.entries, list.row_numbers))),
                Err(ListError::NamesRequired) => Ok(None),
                Err(error) => Err(convert_error(error.format_with_option("columns=", &self.parser.columns))),
            }
        }
    }

    #[pyclass]
    struct PartSchedule(fedvar_lists::PartSchedule);

    #[pymethods]
    impl PartSchedule {
        #[new]
        fn new(part_count: usize) -> Self {
            Self(fedvar_lists::PartSchedule::new(part_count))
        }

        fn get_next_part(&self) -> Option<(usize, Vec<String>)> {
            self.0.get_next_part()
        }

        fn finish_part(&mut self, incomplete_sites: Vec<String>) {
            self.0.finish_part(&incomplete_sites);
        }
    }

    #[pyfunction]
    fn is_context_column(title: &str, cells: Vec<String>, assembly: &str) -> bool {
        fedvar_lists::is_context_column(title, &cells, assembly)
    }

    #[pyfunction]
    fn split_list(entry_sizes: Vec<usize>, max_entry_count: usize, max_size: usize) -> Vec<(usize, usize)> {
        let ranges = fedvar_lists::split_list(entry_sizes, PartLimits { entry_count: max_entry_count, size: max_size });
        ranges.into_iter().map(|range| (range.start, range.end)).collect()
    }

    #[pyfunction]
    fn join_documents(json: &str) -> PyResult<String> {
        let parts: Vec<_> = serde_json::from_str(json).map_err(convert_error)?;
        Ok(fedvar_lists::join_documents(&parts).map_err(convert_error)?.to_string())
    }

    #[pyfunction]
    fn order_records(keys: Vec<RecordKey>) -> Vec<usize> {
        fedvar_lists::order_records(keys)
    }
}
