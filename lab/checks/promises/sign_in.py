"""An OIDC provider on loopback, and people who sign in with good and bad tokens. It signs with `openssl`."""
import base64
import http.server
import json
import subprocess
import time


def encoded(value):
    return base64.urlsafe_b64encode(value if isinstance(value, bytes) else json.dumps(value).encode()).decode().rstrip("=")


def openssl(*words, text=b""):
    return subprocess.run(["openssl", *map(str, words)], input=text, capture_output=True, check=True).stdout


class Provider:
    def __init__(self, run):
        self.run, self.key, self.other_key = run, run.root / "provider.key", run.root / "forger.key"
        for key in (self.key, self.other_key):
            openssl("genrsa", "-out", key, 2048)
        modulus = bytes.fromhex(openssl("rsa", "-in", self.key, "-noout", "-modulus").decode().split("=")[1])
        pages = {"/keys": {"keys": [{"kty": "RSA", "kid": "1", "use": "sig", "e": "AQAB", "n": encoded(modulus)}]}}

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                body = json.dumps(pages.get(self.path, {})).encode()
                self.send_response(200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.issuer = f"http://127.0.0.1:{server.server_port}"
        pages["/.well-known/openid-configuration"] = {"issuer": self.issuer, "jwks_uri": self.issuer + "/keys"}
        run.spawn(server.serve_forever)
        run.cleanups.append(server.shutdown)

    def token(self, flaw):
        claims = {"iss": self.issuer, "sub": "ann", "aud": "tallymark", "roles": ["tallymark-analyst"], "exp": int(time.time()) + 600}
        claims.update({"expired": {"exp": int(time.time()) - 600}, "another audience": {"aud": "other"}, "another issuer": {"iss": "https://other.example"},
                       "no role": {"roles": []}}.get(flaw, {}))
        signed = encoded({"alg": "none" if flaw == "unsigned" else "RS256", "kid": "1"}) + "." + encoded(claims)
        signature = openssl("dgst", "-sha256", "-sign", self.other_key if flaw == "another key" else self.key, text=signed.encode())
        return signed + "." + ("" if flaw == "unsigned" else encoded(signature))

    def sign_in(self):
        rng = self.run.random("sign-in")
        while not self.run.winding_down.wait(1):
            flaw = rng.choice((None, None, "expired", "another audience", "another issuer", "no role", "unsigned", "another key"))
            self.run.call("sign-in", rng.choice(self.run.fleet.tallies), "GET", "/v1/depots", token=self.token(flaw), flaw=flaw)
