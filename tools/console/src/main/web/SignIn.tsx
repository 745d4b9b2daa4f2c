import { useState } from "react";
import { signIn, useSignOutReason } from "./api/session";
import logo from "./logo.svg";
import { Notice } from "./ui/States";

export function SignIn() {
  const [token, setToken] = useState("");
  const reason = useSignOutReason();
  return (
    <form
      className="card sign-in"
      onSubmit={(event) => {
        event.preventDefault();
        signIn(token);
      }}
    >
      <img src={logo} alt="" />
      <h1>Sign in to Tallymark</h1>
      {reason && <Notice tone="bad">{reason}</Notice>}
      <label>
        Token
        <input
          type="password"
          autoComplete="off"
          autoFocus
          required
          value={token}
          onChange={(event) => setToken(event.target.value)}
        />
      </label>
      <button className="primary">Sign in</button>
      <p className="muted">
        Paste the token that your admin gave you, or one from your identity provider. On a fleet of
        your own, it is <code>analyst_token</code> in <code>cluster.json</code>. It is kept in this
        tab alone.
      </p>
    </form>
  );
}
