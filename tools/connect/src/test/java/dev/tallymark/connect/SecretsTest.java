package dev.tallymark.connect;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A mistake beside a secret stops a connector with its cause, and no library logs the secret. */
class SecretsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          postgres --to jdbc:postgresql://127.0.0.1:1/d?password=50%hush           | | --to takes
          postgres --to jdbc:postgresql://127.0.0.1:1/d/e?password=hush            | | --to takes
          postgres --to jdbc:postgresql://ann:hush@127.0.0.1/d                     | | --to takes
          postgres --to jdbc:postgresql://127.0.0.1:1/d?user=ann;password=hush     | | --to takes
          postgres --to jdbc:postgresql://127.0.0.1:1/d --password hush            | | --password
          postgres --schema --to=jdbc:postgresql://127.0.0.1:1/d?password=hush     | | --schema
          webhook --cursor c --to http://ann:50%hush@127.0.0.1:1/                  | | not a URL
          webhook --cursor c --to http://127.0.0.1:1 --url http://a:hush@127.0.0.1:1 | | --token-file
          webhook --cursor c --to http://127.0.0.1:1 --header-file f | Authorization: “hush” | Line 1
          kafka-sink --cursor c --topic t --brokers ann:hush@127.0.0.1             | | --kafka-config
          kafka-sink --cursor c --topic t --brokers 127.0.0.1:1 --kafka-config f | security.protocol=SASL_PLAINTEXT~sasl.jaas.config=M required password=a hush; | sasl.jaas.config
          kafka-sink --cursor c --topic t --brokers 127.0.0.1:1 --kafka-config f | ^security.protocol=WRONG | security.protocol
          """)
  void isNotQuoted(String line, String file, String cause, @TempDir Path temp) throws Exception {
    // A byte order mark must not hide the first setting, which may be the one that asks for TLS.
    Files.writeString(
        temp.resolve("f"), String.valueOf(file).replace('~', '\n').replace('^', '\uFEFF'));
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Connect.class.getName()));
    command.addAll(List.of((line + " --program p --url http://127.0.0.1:1").split(" ", -1)));
    Path log = temp.resolve("log");
    var builder = new ProcessBuilder(command).directory(temp.toFile());
    builder.environment().put("TALLYMARK_TOKEN", "hush");
    Process connector = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      assertThat(connector.waitFor(1, TimeUnit.MINUTES)).as("it stopped").isTrue();
    } finally {
      connector.destroyForcibly();
    }
    assertThat(connector.exitValue()).isNotZero();
    assertThat(Files.readString(log)).contains(cause).doesNotContain("hush");
  }
}
