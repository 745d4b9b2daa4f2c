import { QueryClientProvider } from "@tanstack/react-query";
import { createRoot } from "react-dom/client";
import { Router } from "wouter";
import { useHashLocation } from "wouter/use-hash-location";
import { App } from "./App";
import { cache } from "./api/queries";
import { takeTokenFromLinks } from "./api/session";
import "./styles/base.css";
import "./styles/parts.css";
import "./styles/write.css";
import "./styles/fleet.css";
import "./styles/questions.css";
import "./styles/narrow.css";

takeTokenFromLinks();
createRoot(document.getElementById("root")!).render(
  <QueryClientProvider client={cache}>
    <Router hook={useHashLocation}>
      <App />
    </Router>
  </QueryClientProvider>,
);
