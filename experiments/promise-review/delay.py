#!/usr/bin/env python3
"""delay.py CLUSTER_DIRECTORY MILLIS: relays each node's ports from its `host` to its `listenHost`, and delays peers' bytes each way."""

import asyncio
import json
import sys
import time
from pathlib import Path


async def relay_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_seconds: float) -> None:
    chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(maxsize=256)

    async def read_chunks() -> None:
        try:
            while chunk := await reader.read(1 << 16):
                await chunks.put((time.monotonic() + delay_seconds, chunk))
        except OSError:
            pass
        await chunks.put((0, b""))

    reading = asyncio.create_task(read_chunks())
    try:
        while (item := await chunks.get())[1]:
            await asyncio.sleep(max(0.0, item[0] - time.monotonic()))
            writer.write(item[1])
            await writer.drain()
    except OSError:
        pass
    reading.cancel()
    writer.close()


async def serve_port(host: str, target_host: str, port: int, delay_seconds: float) -> None:
    async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            target_reader, target_writer = await asyncio.open_connection(target_host, port)
        except OSError:
            writer.close()
            return
        await asyncio.gather(relay_bytes(reader, target_writer, delay_seconds), relay_bytes(target_reader, writer, delay_seconds))

    await (await asyncio.start_server(relay_connection, host, port)).serve_forever()


async def main() -> None:
    servers = []
    for path in Path(sys.argv[1]).glob("node-*/node.json"):
        config = json.loads(path.read_text())
        node = next(node for node in config["cluster"]["nodes"] if node["id"] == config["nodeId"])
        servers.append(serve_port(node["host"], config["listenHost"], node["apiPort"], 0))
        servers.append(serve_port(node["host"], config["listenHost"], node["peerPort"], int(sys.argv[2]) / 1000))
    await asyncio.gather(*servers)


asyncio.run(main())
