"""Another user. It opens the store's file as soon as that exists, and reads it later. Exits 1 if the job then admits
it."""

import re
import sys
import time

import sennit

end, file, found = time.time() + 40, None, None
print("ready", flush=True)
while not file and time.time() < end:
    try:
        file = open(sys.argv[1], "rb", buffering=0)
    except FileNotFoundError:
        time.sleep(0.0002)
    except PermissionError:
        print("the file could never be opened"), exit(0)
end = time.time() + 15
while file and not found and time.time() < end:
    time.sleep(0.5)
    file.seek(0)
    found = re.search(rb"([\d.]+:\d+) ([0-9a-f]{32})", file.read())
if not found:
    print("the file showed no key"), exit(0)
endpoint = sennit.Endpoint(key=found[2].decode(), providers="udp")
try:
    endpoint.read(found[1].decode(), sennit.RemoteAddress(0, 0), bytearray(1)).wait(9)
except sennit.Error as error:
    if error.code != "bad_key":  # Only a peer that has admitted us says that it has no such region.
        print(f"what the file showed does not open a session: {error}"), exit(0)
print("another user read the job's key from the store's file, and opened a session with it")
exit(1)
