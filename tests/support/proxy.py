"""A TCP proxy on loopback that disturbs selected responses of a coordinator."""

import http.client
import socket
import threading
from contextlib import contextmanager, suppress
from socketserver import StreamRequestHandler, ThreadingTCPServer
from urllib.parse import urlsplit


@contextmanager
def start_proxy(upstream_url, path_part, send_response, sent_bodies=None):
    """Yields the proxy's URL. `send_response(connection, response)` answers each request line with `path_part`.

    As nginx does by default, the proxy sends HTTP/1.0 upstream, so only the end of the connection ends an export.
    The list `sent_bodies` gets the body of each request.
    """

    class Handler(StreamRequestHandler):
        def handle(self):
            with suppress(ConnectionError):
                if request_line := self.rfile.readline().decode():
                    self.forward_request(request_line)

        def forward_request(self, request_line):
            headers = http.client.parse_headers(self.rfile)
            del headers["Connection"]
            head = request_line.replace("HTTP/1.1", "HTTP/1.0")
            head += "".join(f"{name}: {value}\r\n" for name, value in headers.items()) + "\r\n"
            body = self.rfile.read(int(headers.get("Content-Length", 0)))
            if sent_bodies is not None:
                sent_bodies.append(body)
            with socket.create_connection(("127.0.0.1", urlsplit(upstream_url).port)) as upstream:
                upstream.sendall(head.encode() + body)
                response = b"".join(iter(lambda: upstream.recv(1 << 16), b""))
            (send_response if path_part in request_line else socket.socket.sendall)(self.connection, response)

    with ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def disturb_once(send_response):
    senders = iter([send_response])
    return lambda connection, response: next(senders, socket.socket.sendall)(connection, response)


def truncate_head(connection, response):
    connection.sendall(response[:30])


def truncate_body(connection, response):
    connection.sendall(response[: (response.index(b"\r\n\r\n") + 4 + len(response)) // 2])


def stall_body(connection, response):
    """Returns when the client closes the connection."""
    truncate_body(connection, response)
    connection.recv(1)
