package dev.tallymark.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TapFileTest {
  @Test
  void itAddsOnlyToAFileOfItsOwnKind(@TempDir Path temp) throws IOException {
    var tap = new Tap();
    Path own = temp.resolve("tap");
    for (int i = 0; i < 2; i++) {
      tap.redirect(Optional.of(own));
      tap.record(new Envelope("d000-a", "d000-b", Topic.PAIR, new byte[0]));
    }
    Path other = Files.writeString(temp.resolve("profile"), "umask 077\n");

    assertThatThrownBy(() -> tap.redirect(Optional.of(other))).isInstanceOf(IOException.class);
    tap.redirect(Optional.empty());
    assertThat(Files.readAllLines(own)).hasSize(2);
  }
}
