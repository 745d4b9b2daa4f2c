import { defineConfig } from "vite";

export default defineConfig({
  root: "src/main/web",
  // A node puts a fresh nonce in its place each time it serves the page.
  html: { cspNonce: "CSP_NONCE" },
  build: {
    outDir: "../../../target/classes/console",
    emptyOutDir: true,
    // Libraries mark modules for servers that render them, which there are none of here.
    rolldownOptions: { checks: { moduleLevelDirective: false } },
    chunkSizeWarningLimit: 800,
    license: { fileName: "THIRD-PARTY.md" },
  },
  server: { proxy: { "/v1": process.env.TALLY ?? "http://127.0.0.1:8080" } },
});
