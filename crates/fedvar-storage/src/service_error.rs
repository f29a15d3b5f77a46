//! The error documents of S3 and Azure Blob Storage. Only their codes are reported, because messages name paths.

use quick_xml::Reader;
use quick_xml::events::Event;

use crate::connection::Response;

const MAX_CODE_LENGTH: usize = 64;

fn is_code(text: &str) -> bool {
    (1..=MAX_CODE_LENGTH).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
}

/// Returns the text of the first element `name` in `document`, if it is one short word.
pub(crate) fn find_element(document: &[u8], name: &str) -> Option<String> {
    let mut reader = Reader::from_reader(document);
    loop {
        match reader.read_event().ok()? {
            Event::Start(element) if element.local_name().as_ref() == name => {
                return Some(reader.read_text(element.name()).ok()?.to_string()).filter(|text| is_code(text));
            }
            Event::Eof => return None,
            _ => {}
        }
    }
}

/// Returns the code of an error response and its remedy, as a suffix for the response's status.
pub(crate) fn explain_error(response: &Response) -> String {
    let find_value = |header: &str, element| {
        let value = response.head.headers.get(header).and_then(|value| value.to_str().ok());
        value.filter(|value| is_code(value)).map(String::from).or_else(|| find_element(&response.error_body, element))
    };
    let (code, region) = (find_value("x-ms-error-code", "Code"), find_value("x-amz-bucket-region", "Region"));
    let remedy = match (response.head.status.as_u16(), code.as_deref()) {
        (_, Some("AuthorizationHeaderMalformed" | "PermanentRedirect" | "IllegalLocationConstraintException")) => {
            let region = region.map(|region| format!(", {region},")).unwrap_or_default();
            &format!("; use the bucket's region{region} in the site's url and credentials")
        }
        (_, Some("RequestTimeTooSkewed")) => "; correct the worker's clock",
        (_, Some("AccessDenied" | "AuthorizationPermissionMismatch")) => {
            "; its credentials need permission to read and list, and a requester-pays bucket needs requester_pays"
        }
        (_, Some("InvalidObjectState" | "BlobArchived")) => "; restore the file from its archive tier",
        (300..=399, _) => ", and redirects are not followed",
        // S3 reports an expired session token as 400.
        (400 | 401 | 403, _) => "; check that its credentials are valid and have not expired",
        _ => "",
    };
    code.map_or_else(|| remedy.into(), |code| format!(" ({code}){remedy}"))
}
