//! The version of the protocol between nodes, and fields that only later versions have.
//!
//! Two nodes use the lower of their versions for every message of a connection.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Increases with each release that changes a compact message. A release also works with the previous version.
pub const PROTOCOL_VERSION: u32 = 3;

thread_local! {
    /// serde passes no context to a field's codec.
    static MESSAGE_VERSION: Cell<u32> = const { Cell::new(PROTOCOL_VERSION) };
}

/// Returns the protocol version of the message that this thread encodes or decodes.
pub fn get_message_version() -> u32 {
    MESSAGE_VERSION.get()
}

/// Runs `convert`, which encodes or decodes a message of protocol `version`.
pub fn run_with_version<T>(version: u32, convert: impl FnOnce() -> T) -> T {
    struct VersionGuard(u32);
    impl Drop for VersionGuard {
        fn drop(&mut self) {
            MESSAGE_VERSION.set(self.0);
        }
    }
    let _guard = VersionGuard(MESSAGE_VERSION.replace(version));
    convert()
}

/// Marks a field of a compact message that protocol `VERSION` added: `#[serde(with = "AddedIn::<3>")]`.
///
/// A message of an earlier version omits the field, and decodes with its default. Another value fails to encode,
/// because the peer would silently ignore it.
pub struct AddedIn<const VERSION: u32>;

impl<const VERSION: u32> AddedIn<VERSION> {
    pub fn serialize<T, S>(value: &T, serializer: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        if MESSAGE_VERSION.get() >= VERSION {
            value.serialize(serializer)
        } else if *value == T::default() {
            serializer.serialize_unit()
        } else {
            Err(serde::ser::Error::custom(format!("the field needs protocol version {VERSION}")))
        }
    }

    pub fn deserialize<'a, T: Deserialize<'a> + Default, D: Deserializer<'a>>(deserializer: D) -> Result<T, D::Error> {
        match MESSAGE_VERSION.get() >= VERSION {
            true => T::deserialize(deserializer),
            false => <()>::deserialize(deserializer).map(|()| T::default()),
        }
    }
}

/// Like [`AddedIn`], for a field that a peer of an earlier version works without: any value is omitted for that peer.
pub struct OmittedBefore<const VERSION: u32>;

impl<const VERSION: u32> OmittedBefore<VERSION> {
    pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        if MESSAGE_VERSION.get() >= VERSION { value.serialize(serializer) } else { serializer.serialize_unit() }
    }

    pub fn deserialize<'a, T: Deserialize<'a> + Default, D: Deserializer<'a>>(deserializer: D) -> Result<T, D::Error> {
        AddedIn::<VERSION>::deserialize(deserializer)
    }
}
