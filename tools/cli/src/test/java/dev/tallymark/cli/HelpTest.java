package dev.tallymark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.remote.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class HelpTest {
  @Test
  void everyCommandIsListedAndHasHelpOfItsOwn() {
    String top = InProcess.run("--help").exits(0);
    String completion = InProcess.run("completion").exits(0);
    Tallymark.commandLine()
        .getSubcommands()
        .forEach(
            (name, command) -> {
              assertThat(top.contains("\n  " + name + " "))
                  .as(name)
                  .isEqualTo(!name.equals("add-depot"));
              assertThat(InProcess.run(name, "--help").exits(0))
                  .startsWith("Usage: tallymark " + name);
              command
                  .getSubcommands()
                  .keySet()
                  .forEach(
                      inner ->
                          assertThat(InProcess.run(name, inner, "--help").exits(0))
                              .startsWith("Usage: tallymark " + name + " " + inner));
            });
    assertThat(completion).contains("_picocli_tallymark_programs_show", "--token-file");
  }

  @Test
  void theDocumentedExitCodesAreTheRealOnes() throws IOException {
    String page = Files.readString(Path.of(System.getProperty("tallymark.home"), "docs/cli.md"));
    for (Exit exit : Exit.values()) {
      assertThat(page).contains("| " + exit.code() + " | " + exit.meaning() + " |");
    }
    assertThat(InProcess.run("deplo").exits(2)).contains("tallymark deploy");
    assertThat(InProcess.run("programs", "missing").exits(2)).contains("list, show");
  }

  @Test
  void aSealsIdMayBeginWithADash() {
    for (String id : List.of("-AEAgK", "-hEAgK", "-cEAgK")) {
      var parsed = Tallymark.commandLine("seal").parseArgs("seal", id, "--json").subcommand();
      assertThat(parsed.commandSpec().positionalParameters().getFirst().<String>getValue())
          .isEqualTo(id);
    }
  }
}
