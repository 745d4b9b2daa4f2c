import { Eye, Hourglass, LogOut, PenLine, Server } from "lucide-react";
import { lazy, Suspense } from "react";
import { Link, Redirect, Route, Switch, useLocation } from "wouter";
import { useIsReader, useMe } from "./api/queries";
import { signOut, useToken } from "./api/session";
import logo from "./logo.svg";
import { Operate } from "./operate/Operate";
import { SignIn } from "./SignIn";
import { Boundary, Loaded, Loading } from "./ui/States";
import { Watch } from "./watch/Watch";
import { Why } from "./why/Why";

// The editor is most of the code.
const Write = lazy(() => import("./write/Write"));

const PAGES = [
  { path: "/write", title: "Write", Icon: PenLine },
  { path: "/watch", title: "Watch", Icon: Eye },
  { path: "/why", title: "Why not yet", Icon: Hourglass },
  { path: "/operate", title: "Operate", Icon: Server },
];

export function App() {
  const token = useToken();
  return token ? <SignedIn key={token} /> : <SignIn />;
}

function SignedIn() {
  const me = useMe();
  const [location] = useLocation();
  const pages = useIsReader() ? PAGES.filter(({ path }) => path === "/watch") : PAGES;
  return (
    <div className="app">
      <header className="top">
        <span className="brand">
          <img src={logo} alt="" /> Tallymark
        </span>
        <nav>
          {pages.map(({ path, title, Icon }) => (
            <Link
              key={path}
              href={path}
              aria-current={location.startsWith(path) ? "page" : undefined}
            >
              <Icon /> {title}
            </Link>
          ))}
        </nav>
        <span className="muted who">
          Times are UTC
          {me.data && (
            <>
              {" "}
              · <b>{me.data.name}</b>
            </>
          )}
        </span>
        <button className="quiet" onClick={() => signOut()}>
          <LogOut /> Sign out
        </button>
      </header>
      <main>
        <Loaded query={me}>
          {() => (
            <Boundary key={location.split("/")[1]}>
              <Suspense fallback={<Loading />}>
                <Switch>
                  <Route path="/write/:name?">{({ name }) => <Write from={name} />}</Route>
                  <Route path="/watch/:name?">{({ name }) => <Watch name={name} />}</Route>
                  <Route path="/why/:name?">{({ name }) => <Why name={name} />}</Route>
                  <Route path="/operate">
                    <Operate />
                  </Route>
                  <Redirect to="/watch" replace />
                </Switch>
              </Suspense>
            </Boundary>
          )}
        </Loaded>
      </main>
    </div>
  );
}
