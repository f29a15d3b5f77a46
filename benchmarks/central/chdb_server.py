"""Usage: chdb_server.py PORT. Serves the chdb database in the working directory on loopback.

chdb has no HTTP listener. A POST body is one SQL query, and the path is its output format. Each client connection gets
one thread and one chdb connection.
"""

import contextlib
import os
import socket
import sys
import threading

# ClickHouse otherwise asks a cloud's metadata service for credentials.
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
import chdb

CONNECTION_STRING = "chdb_data?config-file=chdb_config.xml"


def serve_client(client_socket: socket.socket) -> None:
    client_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with (
        client_socket,
        client_socket.makefile("rb") as reader,
        contextlib.closing(chdb.connect(CONNECTION_STRING)) as connection,
        contextlib.suppress(ConnectionError),
    ):
        while request_line := reader.readline():
            output_format, content_length = request_line.split()[1][1:].decode() or "JSONEachRow", 0
            while (line := reader.readline()) not in (b"\r\n", b""):
                if line[:15].lower() == b"content-length:":
                    content_length = int(line[15:])
            try:
                status, body = 200, connection.query(reader.read(content_length).decode(), output_format).bytes()
            except RuntimeError as error:
                status, body = 500, str(error).encode()
            client_socket.sendall(b"HTTP/1.1 %d \r\nContent-Length: %d\r\n\r\n" % (status, len(body)) + body)


def main() -> None:
    # The database stays open, with its caches, while one connection exists.
    with contextlib.closing(chdb.connect(CONNECTION_STRING)):
        listener = socket.create_server(("127.0.0.1", int(sys.argv[1])), backlog=512)
        while True:
            threading.Thread(target=serve_client, args=(listener.accept()[0],), daemon=True).start()


if __name__ == "__main__":
    main()
