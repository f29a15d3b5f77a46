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

fn find_value(response: &Response, header: &str, element: &str) -> Option<String> {
    let value = response.head.headers.get(header).and_then(|value| value.to_str().ok());
    value.filter(|value| is_code(value)).map(String::from).or_else(|| find_element(&response.error_body, element))
}

pub(crate) fn is_archived(response: &Response) -> bool {
    matches!(find_value(response, "x-ms-error-code", "Code").as_deref(), Some("InvalidObjectState" | "BlobArchived"))
}

/// Returns the code of an error response and its remedy, as a suffix for the response's status.
pub(crate) fn explain_error(response: &Response) -> String {
    let code = find_value(response, "x-ms-error-code", "Code");
    let region = find_value(response, "x-amz-bucket-region", "Region");
    let remedy = match (response.head.status.as_u16(), code.as_deref()) {
        (_, Some("AuthorizationHeaderMalformed" | "PermanentRedirect" | "IllegalLocationConstraintException")) => {
            let region = region.map(|region| format!(", {region},")).unwrap_or_default();
            &format!("; use the bucket's region{region} in the site's url and credentials")
        }
        (_, Some("RequestTimeTooSkewed")) => "; correct the worker's clock",
        (_, Some("AccessDenied" | "AuthorizationPermissionMismatch")) => {
            "; its credentials need permission to read and list, and a requester-pays bucket needs requester_pays"
        }
        (300..=399, _) => ", and redirects are not followed",
        // S3 reports an expired session token as 400.
        (400 | 401 | 403, _) => "; check that its credentials are valid and have not expired",
        _ => "",
    };
    code.map_or_else(|| remedy.into(), |code| format!(" ({code}){remedy}"))
}
