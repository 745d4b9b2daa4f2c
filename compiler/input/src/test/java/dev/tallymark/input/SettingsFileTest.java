package dev.tallymark.input;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsFileTest {
  @Test
  void aByteOrderMarkHidesNoSetting(@TempDir Path temp) throws IOException {
    Path file = Files.writeString(temp.resolve("a"), "\uFEFFsecurity.protocol=SSL\r\n");
    assertThat(SettingsFile.properties(file)).containsEntry("security.protocol", "SSL");
  }

  @Test
  void anotherEncodingIsRefused(@TempDir Path temp) throws IOException {
    for (Charset encoding : List.of(UTF_16, UTF_16LE)) {
      Path file = Files.writeString(temp.resolve("a"), "security.protocol=SSL", encoding);
      assertThatThrownBy(() -> SettingsFile.properties(file))
          .hasMessageContainingAll(file + ":1:", "UTF-8");
    }
  }
}
