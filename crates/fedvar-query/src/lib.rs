//! Query planning, dispatch and merging.
