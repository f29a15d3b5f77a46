//! Runs a step's list file through the command line, and records what that sends.

use std::sync::{Arc, Mutex};

use serde_json::{Value, json};
use tokio::io::copy;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::io::InspectReader;
use tokio_util::task::AbortOnDropHandle;

use super::answers::{check_alternatives, check_rejection, find_difference};
use super::{Case, Runner};

/// Forwards each connection of `listener` to `address`, and appends the bytes that clients send to `sent_bytes`.
async fn forward_connections(listener: TcpListener, address: String, sent_bytes: Arc<Mutex<Vec<u8>>>) {
    loop {
        let (client_reader, mut client_writer) = listener.accept().await.unwrap().0.into_split();
        let (mut server_reader, mut server_writer) = TcpStream::connect(&address).await.unwrap().into_split();
        let sent_bytes = sent_bytes.clone();
        let mut client_reader =
            InspectReader::new(client_reader, move |bytes| sent_bytes.lock().unwrap().extend(bytes));
        tokio::spawn(async move { copy(&mut client_reader, &mut server_writer).await });
        tokio::spawn(async move { copy(&mut server_reader, &mut client_writer).await });
    }
}

pub async fn check_list_step(runner: &Runner, case: &Case, step: &Value) -> Result<(), String> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_url = format!("http://{}", listener.local_addr().unwrap());
    let service_url = runner.cluster.cluster.get_description().build_client_config().urls.remove(0);
    let address = service_url.strip_prefix("http://").unwrap().trim_end_matches('/').to_owned();
    let sent_bytes = Arc::new(Mutex::new(Vec::new()));
    let _proxy = AbortOnDropHandle::new(tokio::spawn(forward_connections(listener, address, sent_bytes.clone())));

    let [path, assembly] = [&step["list"], &case.definition["assembly"]].map(|value| value.as_str().unwrap());
    let arguments = ["query", "count", "--format", "json", "--assembly", assembly, "--variants-file", path];
    let mut command = runner.cluster.create_command(&arguments);
    let output = command.env("FEDVAR_URL", proxy_url).current_dir(runner.get_directory()).output().await.unwrap();
    let document = (!output.stdout.is_empty()).then(|| serde_json::from_slice::<Value>(&output.stdout).unwrap());

    let sent_text = String::from_utf8_lossy(&sent_bytes.lock().unwrap()).into_owned();
    let mut unsent_texts = step["unsent"].as_array().into_iter().flatten();
    if let Some(text) = unsent_texts.find(|text| sent_text.contains(text.as_str().unwrap())) {
        return Err(format!("{text} was sent"));
    }
    let message = String::from_utf8_lossy(&output.stderr);
    if sent_text.contains("\"variants\"") != document.is_some() {
        return Err(format!("the list is neither answered nor refused locally: {message}"));
    }
    check_alternatives(step, |expected| {
        let Some(document) = &document else { return check_rejection(expected, &message) };
        find_difference("list", expected, &json!({"entries": document["result"]["variants"]})).map_or(Ok(()), Err)
    })
}
