"""Loopback ports for the servers that tests start."""

import atexit
import socket
from contextlib import ExitStack, contextmanager

PROCESS_RESERVATIONS = ExitStack()
atexit.register(PROCESS_RESERVATIONS.close)


@contextmanager
def reserve_port_temporarily():
    """Yields a port that the kernel assigns to no other socket, and that refuses connections while no server listens.

    A bound socket holds it. Servers with `SO_REUSEADDR` can listen on the port, one after the other.
    """
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        yield reservation.getsockname()[1]


def reserve_port():
    """Returns a port that is reserved until this process exits."""
    return PROCESS_RESERVATIONS.enter_context(reserve_port_temporarily())


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0
