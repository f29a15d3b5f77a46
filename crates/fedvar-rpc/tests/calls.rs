use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use fedvar_protocol::codec::Encoding;
use fedvar_rpc::*;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

#[derive(Serialize, Deserialize)]
struct Divide(u32, u32);

impl Method for Divide {
    const NAME: &str = "divide";
    type Response = u32;
}

#[derive(Serialize, Deserialize)]
struct Repeat {
    count: u32,
    size: usize,
}

impl Method for Repeat {
    const NAME: &str = "repeat";
    type Response = Bytes;
}

fn create_router(sent_count: Arc<AtomicU32>) -> Router {
    Router::new().add_unary(|request: Divide| async move { request.0 / request.1 }).add_streaming(
        move |request: Repeat, sender| {
            let sent_count = sent_count.clone();
            async move {
                for index in 0..request.count {
                    let _ = sender.send(&vec![index as u8; request.size].into()).await;
                    sent_count.fetch_add(1, Ordering::SeqCst);
                }
            }
        },
    )
}

async fn start_server(transport: &Transport, address: &str, router: Router) -> (Channel, AbortOnDropHandle<()>) {
    let listener = TcpListener::bind(address).await.unwrap();
    let channel = transport.get_channel(&listener.local_addr().unwrap().to_string(), Lane::Control);
    let transport = transport.clone();
    (channel, AbortOnDropHandle::new(tokio::spawn(async move { transport.serve(listener, router).await.unwrap() })))
}

async fn start_plain_server(router: Router) -> (Channel, AbortOnDropHandle<()>) {
    start_server(&Transport::plain(), "127.0.0.1:0", router).await
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_calls_receive_their_own_responses() {
    let (channel, _server) = start_plain_server(create_router(Arc::default())).await;
    let channel = &channel;
    let calls = (0..2000).map(|value| async move { channel.call(&Divide(value * 3, 3)).await.unwrap() });
    assert_eq!(futures::future::join_all(calls).await, (0..2000).collect::<Vec<_>>());
}

#[tokio::test]
async fn panic_and_unknown_method_fail_only_their_call() {
    let (channel, _server) =
        start_plain_server(Router::new().add_unary(|request: Divide| async move { request.0 / request.1 })).await;
    assert!(channel.call(&Divide(1, 0)).await.unwrap_err().to_string().contains("panicked"));
    assert!(channel.call(&Repeat { count: 1, size: 1 }).await.unwrap_err().to_string().contains("unknown method"));
    assert_eq!(channel.call(&Divide(6, 2)).await.unwrap(), 3);
}

#[tokio::test]
async fn unread_stream_stops_at_its_window_and_does_not_block_other_calls() {
    let sent_count = Arc::new(AtomicU32::new(0));
    let (channel, _server) = start_plain_server(create_router(sent_count.clone())).await;
    let mut stream = channel.open_stream(&Repeat { count: 64, size: 1 << 20 }).await.unwrap();
    for _ in 0..100 {
        assert_eq!(channel.call(&Divide(6, 2)).await.unwrap(), 3);
    }
    assert!(sent_count.load(Ordering::SeqCst) <= 16);
    for index in 0..64 {
        assert_eq!(stream.next().await.unwrap().unwrap()[0], index);
    }
    assert!(stream.next().await.is_none());
}

#[tokio::test]
async fn oversized_response_ends_the_stream_with_an_error() {
    let (channel, _server) = start_plain_server(create_router(Arc::default())).await;
    let mut stream = channel.open_stream(&Repeat { count: 1, size: MAX_MESSAGE_SIZE + 1 }).await.unwrap();
    assert!(stream.next().await.unwrap().unwrap_err().to_string().contains("exceeds the limit"));
}

#[tokio::test]
async fn dropped_stream_cancels_its_handler() {
    let (guard_sender, mut guards) = mpsc::unbounded_channel();
    let router = Router::new().add_streaming(move |_: Repeat, _| {
        let (guard, receiver) = tokio::sync::oneshot::channel::<()>();
        guard_sender.send(receiver).unwrap();
        async move {
            let _guard = guard;
            std::future::pending::<()>().await;
        }
    });
    let (channel, _server) = start_plain_server(router).await;
    let stream = channel.open_stream(&Repeat { count: 1, size: 1 }).await.unwrap();
    let guard = guards.recv().await.unwrap();
    drop(stream);
    assert!(guard.await.is_err());
}

#[tokio::test]
async fn closed_connection_is_an_error_and_the_next_call_reconnects() {
    let (channel, server) = start_plain_server(create_router(Arc::default())).await;
    let mut stream = channel.open_stream(&Repeat { count: 64, size: 1 << 20 }).await.unwrap();
    stream.next().await.unwrap().unwrap();
    drop(server);
    while stream.next().await.expect("the stream must not end normally").is_ok() {}
    assert!(matches!(channel.call(&Divide(6, 2)).await, Err(RpcError::Connect { .. })));
    let _server = start_server(&Transport::plain(), channel.address(), create_router(Arc::default())).await;
    assert_eq!(channel.call(&Divide(6, 2)).await.unwrap(), 3);
}

/// A node refuses to start with an HTTPS certificate, so this caller is a bare TLS client.
#[tokio::test]
async fn caller_with_an_https_certificate_gets_an_alert() {
    let directory = tempfile::tempdir().unwrap();
    create_cluster_certificates(directory.path(), &["localhost".into()]).unwrap();
    let transport = Transport::new(Some(directory.path())).unwrap();
    let (channel, _server) = start_server(&transport, "127.0.0.1:0", create_router(Arc::default())).await;
    let read_certificate = |name| CertificateDer::from_pem_file(directory.path().join(name)).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(read_certificate("ca.pem")).unwrap();
    let key = PrivateKeyDer::from_pem_file(directory.path().join("server.key")).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots);
    let config = builder.with_client_auth_cert(vec![read_certificate("server.pem")], key).unwrap();

    let mut socket = tokio::net::TcpStream::connect(channel.address()).await.unwrap();
    socket.write_u8(Lane::Control as u8).await.unwrap();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let mut stream = connector.connect("node.fedvar.invalid".try_into().unwrap(), socket).await.unwrap();
    assert!(stream.read_u8().await.unwrap_err().to_string().contains("received fatal alert"));
}

#[tokio::test]
async fn only_a_node_certificate_of_the_cluster_can_call() {
    let directory = tempfile::tempdir().unwrap();
    let [cluster, foreign, server_only] = ["cluster", "foreign", "server_only"].map(|name| directory.path().join(name));
    for path in [&cluster, &foreign, &server_only] {
        create_cluster_certificates(path, &["localhost".into()]).unwrap();
        let authorities = [path, &cluster].map(|path| std::fs::read(path.join("ca.pem")).unwrap());
        std::fs::write(path.join("ca.pem"), authorities.concat()).unwrap();
    }
    std::fs::copy(cluster.join("server.pem"), server_only.join("node.pem")).unwrap();
    std::fs::copy(cluster.join("server.key"), server_only.join("node.key")).unwrap();

    let transport = Transport::new(Some(&cluster)).unwrap();
    let (channel, _server) = start_server(&transport, "127.0.0.1:0", create_router(Arc::default())).await;
    assert_eq!(channel.call(&Divide(6, 2)).await.unwrap(), 3);
    assert!(Transport::new(Some(&server_only)).is_err_and(|error| error.to_string().contains("node.pem")));
    for path in [None, Some(&*foreign)] {
        let channel = Transport::new(path).unwrap().get_channel(channel.address(), Lane::Control);
        assert!(channel.call(&Divide(6, 2)).await.is_err(), "{path:?}");
    }
}

#[tokio::test]
async fn nodes_of_different_clusters_refuse_each_other() {
    let (client, server) = (Transport::plain(), Transport::plain());
    let (own_channel, _task) = start_server(&server, "127.0.0.1:0", Router::new()).await;
    let channel = client.get_channel(own_channel.address(), Lane::Interactive);
    client.get_local_node().set_cluster_id(1);
    server.get_local_node().set_node_id(7);
    assert_eq!(channel.call(&FetchGreeting).await.unwrap().node_id, Some(7));
    server.get_local_node().set_cluster_id(2);
    assert!(channel.call(&FetchGreeting).await.is_err(), "the open connection must close");
    let error = channel.call(&FetchGreeting).await.unwrap_err();
    assert!(error.to_string().contains("belongs to another cluster"), "{error}");
}

#[tokio::test]
async fn named_message_can_gain_a_field() {
    #[derive(Serialize, Deserialize)]
    struct Echo<T>(T);
    impl<T: Serialize + serde::de::DeserializeOwned + Send + Sync + 'static> Method for Echo<T> {
        const NAME: &str = "echo";
        const ENCODING: Encoding = Encoding::Named;
        type Response = T;
    }
    #[derive(Serialize, Deserialize)]
    struct Older {
        count: u32,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Newer {
        limit: Option<u32>,
        count: u32,
    }
    let router = Router::new().add_unary(|Echo::<Older>(message)| async move { message });
    let (channel, _task) = start_plain_server(router).await;
    assert_eq!(channel.call(&Echo(Newer { limit: Some(1), count: 2 })).await.unwrap(), Newer { limit: None, count: 2 });
}

#[tokio::test]
async fn request_for_one_node_does_not_reach_another() {
    let (server, sent_count) = (Transport::plain(), Arc::new(AtomicU32::new(0)));
    server.get_local_node().set_node_id(7);
    let (own_channel, _task) = start_server(&server, "127.0.0.1:0", create_router(sent_count.clone())).await;
    let (client, request) = (Transport::plain(), Repeat { count: 1, size: 1 });
    let call_node =
        async |node_id| client.get_node_channel(own_channel.address(), node_id, Lane::Bulk).call(&request).await;
    for expected_count in 1..=2 {
        call_node(7).await.unwrap();
        let error = call_node(8).await.unwrap_err();
        assert!(error.to_string().contains("another node answers"), "{error}");
        assert_eq!(sent_count.load(Ordering::SeqCst), expected_count);
    }
}

#[tokio::test]
async fn nodes_refuse_each_other_if_their_versions_differ() {
    let create_transport = |offset| Transport::plain().with_protocol_version(PROTOCOL_VERSION + offset);
    for (client_offset, server_offset) in [(0, 1), (1, 0)] {
        let router = create_router(Arc::default());
        let (channel, _task) = start_server(&create_transport(server_offset), "127.0.0.1:0", router).await;
        let channel = create_transport(client_offset).get_channel(channel.address(), Lane::Control);
        let message = channel.call(&Divide(6, 2)).await.unwrap_err().to_string();
        let expected = format!("with protocol version {}, which is incompatible", PROTOCOL_VERSION + server_offset);
        assert!(message.contains(&expected) && message.contains("the same release"), "{message}");
    }
}
