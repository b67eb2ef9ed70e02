"""forward.py PORT HOST TO-PORT: forwards a TCP port."""

import asyncio
import sys


async def copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while data := await reader.read(1 << 16):
        writer.write(data)
    writer.close()


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while True:
        try:
            far_reader, far_writer = await asyncio.open_connection(sys.argv[2], int(sys.argv[3]))
            break
        except OSError:
            await asyncio.sleep(0.1)
    await asyncio.gather(copy(reader, far_writer), copy(far_reader, writer), return_exceptions=True)


async def main() -> None:
    await (await asyncio.start_server(serve, "0.0.0.0", int(sys.argv[1]))).serve_forever()


asyncio.run(main())
