"""What stands in for each node's own machine: a disk that can lose power or fill up, a clock, and syncs that can hang or fail."""
import ctypes
import os
import shutil
import struct
import subprocess
from pathlib import Path

from fleet import until

CLONE_NEWNS = 0x20000


def shell(*words):
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True).stdout


def make_mounts_private():
    """This process's mounts then end with it. It must not have started a thread yet."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "disks of their own need root")
    shell("mount", "--make-rprivate", "/")


class Disk:
    """A file system in an image, in place of a node's data directory. Its journal is committed only by a sync.

    A power cut copies the image, which lacks what was only in the page cache, and mounts the copy. campaigns/powercut_control.py shows that this loses data.
    """

    def __init__(self, image, at):
        self.image, self.at = image, Path(at)
        founded = self.at.rename(f"{at}.founded")
        self.at.mkdir()
        shell("truncate", "-s", "1G", image)
        shell("mkfs.ext4", "-q", "-m0", "-b4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", image)
        self.mount()
        shutil.rmtree(self.at / "lost+found")
        shell("cp", "-a", f"{founded}/.", at)
        shutil.rmtree(founded)
        self.sync()

    def mount(self):
        shell("mount", "-o", "loop,commit=600,noauto_da_alloc", self.image, self.at)

    def unmount(self):
        if not until(lambda: subprocess.run(["umount", self.at], capture_output=True).returncode == 0, 20):
            raise RuntimeError(f"{self.at} is busy")

    def sync(self):
        shell("sync", "-f", self.at)

    def writes(self):
        """The writes and sectors that are done, and the requests under way."""
        device = Path(shell("findmnt", "-no", "SOURCE", self.at).strip()).name
        figures = Path(f"/sys/block/{device}/stat").read_text().split()
        return figures[4], figures[6], int(figures[8])

    def cut_power(self):
        """The node must be dead."""
        for _ in range(100):
            before = self.writes()
            shell("cp", "--sparse=always", self.image, f"{self.image}.cut")
            if self.writes() == before and before[2] == 0:
                self.unmount()
                os.replace(f"{self.image}.cut", self.image)
                return self.mount()
        raise RuntimeError(f"{self.image} never came to rest")

    def fill(self):
        with open(self.at / "ballast", "ab", 0) as ballast:
            for step in (1 << 24, 1 << 18, 4096):
                try:
                    while True:
                        os.posix_fallocate(ballast.fileno(), os.fstat(ballast.fileno()).st_size, step)
                except OSError:
                    pass

    def make_room(self):
        (self.at / "ballast").unlink()
        self.sync()


class Machines:
    """Sets the numbers that machine.c reads."""
    FAULTS = ("clock_shift_seconds", "syncs_hang", "syncs_to_fail", "sync_delay_ms")

    def __init__(self, root):
        self.root = root / "machines"
        self.root.mkdir()
        shell("gcc", "-O2", "-shared", "-fPIC", "-o", self.root / "machine.so", Path(__file__).with_name("machine.c"), "-ldl")

    def environment(self, node):
        if not (self.root / node).exists():
            (self.root / node).write_bytes(bytes(8 * len(self.FAULTS)))
        return {**os.environ, "LD_PRELOAD": str(self.root / "machine.so"), "MACHINE_FAULTS": str(self.root / node)}

    def set(self, node, fault, value):
        with open(self.root / node, "r+b", 0) as file:
            os.pwrite(file.fileno(), struct.pack("q", value), 8 * self.FAULTS.index(fault))


def flip_a_bit(rng, data):
    """In a table, a write-ahead log or a manifest, before its last quarter, so that it is no torn end."""
    files = [file for file in sorted(Path(data, "store").iterdir()) if file.suffix in (".sst", ".log") or file.name.startswith("MANIFEST")]
    lengths = [len(file.read_bytes().rstrip(b"\0")) * 3 // 4 for file in files]
    file, length = rng.choices(list(zip(files, lengths)), lengths)[0]
    with open(file, "r+b", 0) as opened:
        place = rng.randrange(length)
        os.pwrite(opened.fileno(), bytes([os.pread(opened.fileno(), 1, place)[0] ^ 0x10]), place)
        os.fsync(opened.fileno())
