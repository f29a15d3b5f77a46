"""The readers of one site."""

import asyncio
import os
import pickle
import socket
from collections import OrderedDict, deque
from dataclasses import dataclass, field

from reader import LENGTH_PREFIX, DataFile, Reader, encode_message
from variants import Task, TaskResult

MAX_ATTEMPT_COUNT = 3


@dataclass
class Connection:
    input_stream: asyncio.StreamReader
    output_stream: asyncio.StreamWriter
    # Mirrors the reader's open files, least recently used first.
    open_files: OrderedDict[int, None] = field(default_factory=OrderedDict)


class ReaderPool:
    def __init__(
        self, files: list[DataFile], reference_path: str, reader_count: int, max_concurrent_reads: int
    ) -> None:
        """Forks the readers. It must run before the event loop starts."""
        # A seek opens the new response before it closes the old one.
        self.max_open_file_count = max(1, max_concurrent_reads // reader_count - 2)
        self.sockets: list[socket.socket] = []
        self.idle_connections: list[Connection] = []
        self.waiters: deque[asyncio.Future[Connection]] = deque()
        for _ in range(reader_count):
            server_socket, reader_socket = socket.socketpair()
            if os.fork() == 0:
                os.closerange(3, reader_socket.fileno())
                try:
                    Reader(files, reference_path, self.max_open_file_count).serve_tasks(reader_socket)
                finally:
                    os._exit(0)
            reader_socket.close()
            self.sockets.append(server_socket)

    async def connect_readers(self, warmup_tasks: list[Task]) -> None:
        """Has each reader open as many files as it can keep, with their indexes."""

        async def connect_reader(reader_index: int, reader_socket: socket.socket) -> Connection:
            connection = Connection(*await asyncio.open_unix_connection(sock=reader_socket))
            file_count = min(self.max_open_file_count, len(warmup_tasks))
            for task_index in range(reader_index * file_count, (reader_index + 1) * file_count):
                await self.send_task(connection, warmup_tasks[task_index % len(warmup_tasks)])
            return connection

        self.idle_connections = await asyncio.gather(*(connect_reader(*entry) for entry in enumerate(self.sockets)))

    async def run_task(self, task: Task) -> TaskResult:
        if self.idle_connections:
            connection = max(self.idle_connections, key=lambda idle: task.file_index in idle.open_files)
            self.idle_connections.remove(connection)
        else:
            self.waiters.append(asyncio.get_running_loop().create_future())
            connection = await self.waiters[-1]
        try:
            return await self.send_task(connection, task)
        finally:
            if self.waiters:
                self.waiters.popleft().set_result(connection)
            else:
                self.idle_connections.append(connection)

    async def send_task(self, connection: Connection, task: Task) -> TaskResult:
        connection.open_files[task.file_index] = None
        connection.open_files.move_to_end(task.file_index)
        if len(connection.open_files) > self.max_open_file_count:
            connection.open_files.popitem(last=False)
        for _ in range(MAX_ATTEMPT_COUNT):
            connection.output_stream.write(encode_message(task))
            (length,) = LENGTH_PREFIX.unpack(await connection.input_stream.readexactly(LENGTH_PREFIX.size))
            result: TaskResult | OSError = pickle.loads(await connection.input_stream.readexactly(length))
            if isinstance(result, TaskResult):
                return result
        raise OSError(f"{task} failed {MAX_ATTEMPT_COUNT} times: {result}")
