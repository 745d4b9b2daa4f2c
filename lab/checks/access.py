"""Tokens and TLS, before and after faults."""
import json
import ssl
import time
from http.client import HTTPSConnection
from urllib.parse import urlsplit

from clients import change, now
from fleet import NO_REPLY, call, connect, until
from model import HOUR, source


class Access:
    def __init__(self, trial):
        self.t, self.f, self.tokens = trial, trial.fleet, {}

    def status(self, who, node, method="GET", path="/v1/me", body=None):
        for _ in range(100):
            if not (reply := call(self.f.nodes[node]["url"], method, path, self.tokens[who]["token"], body)).unknown:
                break
            time.sleep(0.2)
        return reply.status

    def expect(self, status, who, *what):
        got = self.status(who, *what)
        self.t.probe("tokens", got == status, f"{who}: {what[:3]} got {got}, not {status}")

    def everywhere(self, status, who):
        for node in self.f.nodes:
            self.t.probe("tokens", until(lambda: self.status(who, node) == status, 15), f"{who}'s token does not get {status} at {node}")

    def issue(self):
        for who, more in (("ann", {}), ("bob", {}), ("gone", {}), ("brief", {"expires": int(now()) + 25_000}),
                          ("scanner", {"role": "depot", "depot": "d000"})):
            self.tokens[who] = change(self.t, "POST", "/v1/tokens", {"name": who, "role": "analyst", **more}, admin=True).json
            self.everywhere(200, who)
        self.expect(201, "ann", "t0", "PUT", "/v1/programs/anns", source("missing", HOUR))

    def revoke(self):
        link = connect(self.f.nodes["t1"]["url"], 20)
        link.request("GET", "/v1/programs/missing/answers", headers={"Authorization": "Bearer " + self.tokens["gone"]["token"]})
        stream = link.getresponse()
        self.t.probe("tokens", stream.status == 200, f"a new token's stream got {stream.status}")
        for who in ("scanner", "gone"):
            change(self.t, "DELETE", f"/v1/tokens/{self.tokens[who]['id']}", admin=True)
        began = time.time()
        try:
            while time.time() < began + 20 and stream.readline():
                pass
        except NO_REPLY:
            pass
        link.close()
        self.t.probe("tokens", time.time() < began + 20, "a revoked token's stream goes on")
        self.t.timed("tokens-2s", time.time() - began, 2, "from a revocation to the end of its stream")

    def verify(self):
        """By now nodes have come back with empty disks, and with disks from before the revocations."""
        time.sleep(max(0, self.tokens["brief"]["expires"] - now()) / 1000)
        for who, status in (("ann", 200), ("gone", 401), ("scanner", 401), ("brief", 401)):
            self.everywhere(status, who)
        for method, path in (("DELETE", "/v1/programs/anns"), ("POST", "/v1/programs/anns/resume"), ("GET", "/v1/tokens"),
                             ("POST", "/v1/tokens"), ("PUT", "/v1/retention"), ("PUT", "/v1/shards/0"), ("PUT", "/v1/tallies/t9")):
            self.expect(403, "bob", "t1", method, path)
        self.expect(403, "ann", "t1", "POST", "/v1/programs/anns/resume?quotas=5")
        self.expect(200, "bob", "t2", "GET", "/v1/programs/anns")
        self.expect(204, "ann", "t0", "DELETE", "/v1/programs/anns")
        noted = lambda: [(x["who"], x["call"], x.get("status")) for x in map(json.loads, (self.f.dir / "logs" / "t1.audit.jsonl").read_text().splitlines())]
        self.t.probe("tokens", until(lambda: ("bob", "DELETE /v1/programs/anns", 403) in noted(), 5), "a refusal is not in the audit log")
        files = [file.read_bytes() for file in (self.f.dir / "logs").iterdir()]
        self.t.probe("tokens", not any(t["token"].encode() in text for t in self.tokens.values() for text in files), "a token is in a log")
        for name, node in self.f.nodes.items():
            plain = call(node["url"].replace("https:", "http:"), "GET", "/v1/health", timeout=3)
            self.t.probe("tls", node["url"].startswith("https:") and plain.status != 200, f"{name} answers without TLS")
            try:
                HTTPSConnection(urlsplit(node["url"]).netloc, timeout=10, context=ssl.create_default_context()).connect()
                self.t.probe("tls", False, f"{name} is trusted without the fleet's authority, so trust proves nothing")
            except ssl.SSLCertVerificationError:
                self.t.probe("tls", True, name)
