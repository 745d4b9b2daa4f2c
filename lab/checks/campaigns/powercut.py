"""A fleet on one machine whose nodes can lose power. It needs root, `unshare`, `nft`, loop devices and mkfs.ext4.

    from powercut import *            # re-runs the script in a private network and mount namespace
    f = PoweredFleet("name", "--depots", 2)
    f.cut("d000-a", "t0"); time.sleep(3); f.boot("d000-a", "t0")

Each node's data directory is a small file system of its own, in an image file. `cut` does this, to all named nodes at once:
  1. It stops the process, and makes its sockets vanish without a FIN or a reset. Packets to it are dropped until `boot`.
  2. It kills the process, and copies the image. What the mounted file system had only in its page cache is not in that copy.
     The copy is made again if the loop device wrote anything meanwhile, so it is the disk as it was at one instant.
  3. It unmounts the image, puts the copy in its place, and mounts that, which replays the file system's journal.
It does not model a disk's own cache: a write that reached the loop device stays, flushed or not.
Mounts and firewall rules exist only in the private namespaces, and end with the script. `powercut_control.py` shows that a cut loses data.
"""

import os, socket, sys

if os.environ.get("POWERCUT_ISOLATED") != "1":
    os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], {**os.environ, "POWERCUT_ISOLATED": "1"})
from harness import *
import ctypes


def sh(*args, **k):
    return subprocess.run([*map(str, args)], check=True, capture_output=True, text=True, **k).stdout


sh("ip", "link", "set", "lo", "up")
sh(
    "nft",
    "-f",
    "-",
    input="""table inet powercut {
  set ports { type inet_service; }
  set pairs { type inet_service . inet_service; }
  chain input { type filter hook input priority 0; tcp dport @ports drop; tcp sport @ports drop; tcp sport . tcp dport @pairs drop; }
}""",
)
LIBC = ctypes.CDLL(None, use_errno=True)
PIDFD_GETFD = 438
TCP_REPAIR = 19


class Disk:
    """An image that is mounted at a directory. The journal is committed only by a sync, so that a cut loses as much as it may."""

    KINDS = {
        "ext4": (["mkfs.ext4", "-q", "-m0", "-b4096", "-E", "lazy_itable_init=0,lazy_journal_init=0"], "loop,commit=600,noauto_da_alloc"),
        "btrfs": (["mkfs.btrfs", "-q", "--mixed"], "loop,commit=300"),
        "xfs": (["mkfs.xfs", "-q"], "loop,nouuid"),
    }

    def __init__(s, image, at, mib, kind="ext4"):
        s.image, s.at, s.mounted = Path(image), Path(at), False
        make, s.options = s.KINDS[kind]
        s.at.mkdir(parents=True, exist_ok=True)
        sh("truncate", "-s", f"{mib}M", image)
        sh(*make, image)
        s.mount()
        shutil.rmtree(s.at / "lost+found", ignore_errors=True)
        sh("sync", "-f", s.at)

    def mount(s):
        sh("mount", "-o", s.options, s.image, s.at)
        s.mounted = True
        s.device = Path(sh("findmnt", "-no", "SOURCE", s.at).strip()).name

    def unmount(s):
        if s.mounted:
            assert until(lambda: subprocess.run(["umount", s.at], capture_output=True).returncode == 0, 20, 0.05), f"{s.at} is busy"
        s.mounted = False

    def writes(s):
        x = Path(f"/sys/block/{s.device}/stat").read_text().split()
        return x[4], x[6], int(x[8])

    def freeze(s):
        for _ in range(100):
            before = s.writes()
            sh("cp", "--sparse=always", s.image, f"{s.image}.cut")
            if s.writes() == before and before[2] == 0:
                return
        raise RuntimeError(f"{s.image} never came to rest")

    def revert(s):
        s.unmount()
        os.replace(f"{s.image}.cut", s.image)
        s.mount()

    def cut(s):
        s.freeze()
        s.revert()

    def fill(s, leave=0):
        """Leaves so many bytes free, until `empty`."""
        with open(s.at / "ballast", "ab", 0) as h:
            for step in (1 << 20, 4096):
                try:
                    while shutil.disk_usage(s.at).free - step >= leave:
                        os.posix_fallocate(h.fileno(), os.fstat(h.fileno()).st_size, step)
                except OSError:
                    pass

    def empty(s):
        (s.at / "ballast").unlink(missing_ok=True)
        sh("sync", "-f", s.at)


def silence(pid):
    """Makes a stopped process's connections close without a packet. Returns its listening ports, and the ports of its connections."""
    ports, pairs, handle = set(), set(), os.pidfd_open(pid)
    for fd in os.listdir(f"/proc/{pid}/fd"):
        try:
            if not os.readlink(f"/proc/{pid}/fd/{fd}").startswith("socket:"):
                continue
            mine = LIBC.syscall(PIDFD_GETFD, handle, int(fd), 0)
            if mine < 0:
                continue
            # Wrapping a descriptor does not change whether it blocks.
            with socket.socket(fileno=mine) as k:
                if k.family not in (socket.AF_INET, socket.AF_INET6) or k.type != socket.SOCK_STREAM:
                    continue
                if k.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
                    ports.add(str(k.getsockname()[1]))
                    continue
                a, b = k.getsockname()[1], k.getpeername()[1]
                pairs |= {f"{a} . {b}", f"{b} . {a}"}
                k.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        except OSError:
            pass
    os.close(handle)
    return ports, pairs


def each(work, items):
    errors = []

    def one(x):
        try:
            work(x)
        except Exception as e:
            errors.append(e)

    ts = [threading.Thread(target=one, args=(x,)) for x in items]
    [t.start() for t in ts]
    [t.join() for t in ts]
    if errors:
        raise errors[0]


class PoweredFleet(Fleet):
    def __init__(s, name, *options, mib=400, kind="ext4", **k):
        s.disks, s.dark, s.mib, s.kind = {}, {}, mib, kind
        super().__init__(name, *options, **k)
        s.kill(*s.nodes)
        for n, node in s.nodes.items():
            data = Path(node["data"])
            old = data.with_name(n + ".founded")
            data.rename(old)
            s.disks[n] = Disk(s.root / f"{n}.img", data, mib, kind)
            sh("cp", "-a", f"{old}/.", data)
            shutil.rmtree(old)
            sh("sync", "-f", data)
        s.start(*s.nodes)
        if not until(lambda: not s.sick(), 90):
            say("the fleet did not start:", s.sick())
            sys.exit(2)

    def cut(s, *names, silent=True):
        """With silent=False the peers get a reset at once, as after a plain kill."""
        pids = {n: s.pid(n) for n in names}
        s.signal(names, signal.SIGSTOP)
        for n, pid in pids.items():
            if silent and pid:
                s.dark[n] = silence(pid)
        s.firewall()
        s.kill(*names)
        each(lambda n: s.disks[n].freeze(), names)
        for n in names:
            s.disks[n].revert()

    def boot(s, *names):
        for n in names:
            s.dark.pop(n, None)
        s.firewall()
        s.start(*names)

    def firewall(s):
        text = ""
        for i, name in enumerate(("ports", "pairs")):
            items = set().union(*(d[i] for d in s.dark.values()))
            text += f"flush set inet powercut {name}\n" + (f"add element inet powercut {name} {{ {', '.join(items)} }}\n" if items else "")
        sh("nft", "-f", "-", input=text)

    def down(s):
        if hasattr(s, "nodes"):
            s.kill(*s.nodes)
        for d in s.disks.values():
            d.unmount()
            # KEEP leaves the disks' images for a look afterwards. It is off to free the disk. Set
            # it to study a failure. The gain was not measured, and no journal entry covers this
            # switch.
            if not os.environ.get("KEEP"):
                d.image.unlink()
        super().down()
