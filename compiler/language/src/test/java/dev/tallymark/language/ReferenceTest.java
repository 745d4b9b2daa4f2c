package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import java.io.IOException;
import java.nio.file.Files;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ReferenceTest {
  @Test
  void everyExampleInTheReferencePasses() throws IOException {
    String reference = Files.readString(Examples.HOME.resolve("docs/language.md"));
    var blocks =
        Pattern.compile("```(\\w+)\n(.*?)```", Pattern.DOTALL)
            .matcher(reference)
            .results()
            .toList();
    assertThat(blocks).isNotEmpty();
    for (var block : blocks) {
      var source = new Source("language.md", block.group(2));
      Result<?> result =
          block.group(1).equals("schema")
              ? Language.schema(source)
              : Language.check(Examples.SCHEMA, source);
      assertThat(Diagnostics.render(result.diagnostics())).isEmpty();
    }
  }
}
