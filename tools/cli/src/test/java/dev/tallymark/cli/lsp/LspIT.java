package dev.tallymark.cli.lsp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.InProcess;
import dev.tallymark.cli.cluster.Cluster;
import dev.tallymark.cli.cluster.Shell;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An editor that knows only the protocol's bytes, and the real process. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LspIT {
  @Test
  void anAnalystFixesAnErrorAndAsksWhatTheRuleWaitsFor(@TempDir Path temp) throws Exception {
    Path schema = Files.copy(Cluster.SCHEMA, temp.resolve("schema.dl"));
    Path file = Files.createDirectory(temp.resolve("my rules")).resolve("missing.dl");
    String good = Cluster.program("missing").replace("!{", "/* 📦 */ !{").replace("\n", "\r\n");
    String bad = good.replace(", u <= t + 24h", "");
    Files.writeString(file, bad);
    JsonNode compiler =
        Json.MAPPER
            .readTree(
                InProcess.run("explain", "--json", "--schema", schema, file)
                    .exits(1)
                    .replaceFirst("(?s)^.*?\n\\{", "{"))
            .at("/diagnostics/0");

    var builder =
        new ProcessBuilder(Shell.HOME.resolve("bin/tallymark").toString(), "lsp", "--stdio")
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("TALLYMARK_NO_BUILD", "1");
    var editor = new Editor(builder.start());
    try {
      assertThat(
              editor
                  .ask("initialize", Map.of("capabilities", Map.of()))
                  .at("/capabilities/hoverProvider")
                  .asBoolean())
          .isTrue();
      editor.tell("initialized", Map.of());

      editor.open(file, bad);
      JsonNode found = editor.diagnostics(file).get(0);
      assertThat(found.get("code")).isEqualTo(compiler.get("code"));
      assertThat(found.get("message").asString())
          .contains(compiler.get("message").asString(), compiler.get("help").asString());
      assertThat(found.at("/range/start/line").asInt()).isEqualTo(compiler.get("line").asInt() - 1);
      // From 0 and not from 1, but the parcel is two units of UTF-16.
      assertThat(found.at("/range/start/character").asInt())
          .isEqualTo(compiler.get("column").asInt());
      assertThat(editor.at("hover", file, 0, 0).isNull()).isTrue();

      editor.change(file, good);
      assertThat(editor.diagnostics(file)).isEmpty();
      assertThat(editor.at("hover", file, 4, 22).at("/contents/value").asString())
          .contains(
              "signer: symbol private", "until every depot has closed `scan` through `t + 24h`");

      editor.change(file, good + "missing(p, d, 0) :- packed{item: p, ");
      assertThat(editor.diagnostics(file)).isNotEmpty();
      assertThat(editor.at("completion", file, 6, 99).findValuesAsString("label"))
          .containsExactly("container", "depot", "at");
      assertThat(editor.at("completion", file, 6, 20).findValuesAsString("label"))
          .contains("scan", "region", "missing");

      Files.writeString(file.resolveSibling("parcels.dl"), ".decl valid(id: symbol, at: time)");
      editor.change(file, ".import parcels\no(p) :- parcels.valid{");
      assertThat(editor.diagnostics(file)).isNotEmpty();
      assertThat(editor.at("completion", file, 1, 16).findValuesAsString("label"))
          .containsExactly("valid");
      assertThat(editor.at("completion", file, 1, 99).findValuesAsString("label"))
          .containsExactly("id", "at");

      editor.change(file, good);
      assertThat(editor.diagnostics(file)).isEmpty();
      editor.open(schema, Files.readString(schema).replace("status: symbol", "state: symbol"));
      assertThat(editor.diagnostics(file).get(0).get("message").asString()).contains("status");

      editor.ask("shutdown", Map.of());
      editor.tell("exit", Map.of());
      assertThat(editor.server.waitFor()).isZero();
    } finally {
      editor.server.destroyForcibly();
    }
  }

  private record Editor(Process server) {
    void open(Path file, String text) throws IOException {
      tell(
          "textDocument/didOpen",
          Map.of(
              "textDocument",
              Map.of("uri", uri(file), "languageId", "tallymark", "version", 1, "text", text)));
    }

    void change(Path file, String text) throws IOException {
      tell(
          "textDocument/didChange",
          Map.of(
              "textDocument",
              Map.of("uri", uri(file), "version", 2),
              "contentChanges",
              List.of(Map.of("text", text))));
    }

    JsonNode diagnostics(Path file) throws IOException {
      return next(message -> message.at("/params/uri").asString("").equals(uri(file)))
          .at("/params/diagnostics");
    }

    JsonNode at(String method, Path file, int line, int character) throws IOException {
      return ask(
          "textDocument/" + method,
          Map.of(
              "textDocument",
              Map.of("uri", uri(file)),
              "position",
              Map.of("line", line, "character", character)));
    }

    JsonNode ask(String method, Object parameters) throws IOException {
      send(Json.object().put("id", 1), method, parameters);
      return next(message -> message.has("id")).required("result");
    }

    void tell(String method, Object parameters) throws IOException {
      send(Json.object(), method, parameters);
    }

    private void send(ObjectNode message, String method, Object parameters) throws IOException {
      message.put("jsonrpc", "2.0").put("method", method);
      if (!method.equals("shutdown") && !method.equals("exit")) {
        message.set("params", Json.tree(parameters));
      }
      byte[] body = message.toString().getBytes(UTF_8);
      server
          .getOutputStream()
          .write(("Content-Length: " + body.length + "\r\n\r\n").getBytes(UTF_8));
      server.getOutputStream().write(body);
      server.getOutputStream().flush();
    }

    private JsonNode next(Predicate<JsonNode> wanted) throws IOException {
      while (true) {
        var head = new StringBuilder();
        while (!head.toString().endsWith("\r\n\r\n")) {
          int next = server.getInputStream().read();
          assertThat(next).as("the server goes on").isNotNegative();
          head.append((char) next);
        }
        int length = Integer.parseInt(head.toString().replace("Content-Length: ", "").strip());
        JsonNode message = Json.MAPPER.readTree(server.getInputStream().readNBytes(length));
        if (wanted.test(message)) {
          return message;
        }
      }
    }

    private static String uri(Path file) {
      return file.toUri().toString();
    }
  }
}
