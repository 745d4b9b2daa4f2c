#!/usr/bin/env python3
"""The control of powercut.py: a cut keeps what was synced, and loses what was not. It starts no fleet."""

from powercut import *

root = Path(tempfile.mkdtemp(prefix="control-"))
d = Disk(root / "a.img", root / "a", 64, os.environ.get("FS", "ext4"))
with open(d.at / "log", "wb", 0) as h:
    h.write(b"s" * 10000)
    os.fsync(h.fileno())
    os.fsync(os.open(d.at, os.O_RDONLY))
    h.write(b"u" * 10000)
os.closerange(3, 64)
(d.at / "unsynced").write_bytes(b"u" * 10000)
d.cut()
kept = (d.at / "log").read_bytes()
other = (d.at / "unsynced").exists()
d.unmount()
shutil.rmtree(root)
verdict(
    kept != b"s" * 10000 or other,
    f"of 10,000 synced bytes {kept.count(b's')} are left, of 10,000 unsynced ones {kept.count(b'u')}, and the unsynced file is {'there' if other else 'gone'}",
)
