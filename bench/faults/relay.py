"""Usage: relay.py LISTEN_PORT TARGET_PORT

Relays TCP connections on loopback. While this process is paused, the link delivers nothing and resets nothing.
"""

import contextlib
import socket
import sys
import threading


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 18):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def relay_connection(client: socket.socket, target_port: int) -> None:
    with client, contextlib.suppress(ConnectionError), socket.create_connection(("127.0.0.1", target_port)) as server:
        threading.Thread(target=copy_bytes, args=(server, client), daemon=True).start()
        copy_bytes(client, server)


with socket.create_server(("127.0.0.1", int(sys.argv[1]))) as listener:
    while True:
        threading.Thread(target=relay_connection, args=(listener.accept()[0], int(sys.argv[2])), daemon=True).start()
