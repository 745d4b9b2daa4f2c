package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tallymark.server.Json;
import dev.tallymark.server.Waits;
import dev.tallymark.server.wire.Address;
import dev.tallymark.server.wire.Loop;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RoutesTest {
  private static final int ASSET_BYTES = 4 << 20;

  private final Loop loop = new Loop(Loop.threads(1));
  private final Routes routes = new Routes(loop);
  private Address address = new Address("", 0);

  @AfterEach
  void stop() {
    System.clearProperty("tallymark.console");
    loop.vertx().close().await();
  }

  @Test
  void aLongCursorOrSealIdFitsTheRequestLine() throws Exception {
    routes.add("GET", "/rows", exchange -> exchange.reply(200, Json.object()));
    listen();
    assertThat(statusOf("/rows?after=" + "c".repeat(40_000))).isEqualTo("HTTP/1.1 200");
  }

  @Test
  void aSemicolonIsPartOfItsValue() throws Exception {
    routes.add(
        "GET",
        "/programs/:name/rows",
        exchange ->
            exchange.reply(
                exchange.queries("where").equals(List.of("route=R1;late", "a=;b=;"))
                        && exchange.queryNames().size() == 1
                    ? 200
                    : 409,
                Json.object()));
    listen();
    assertThat(statusOf("/programs/p/rows?where=route=R1;late&where=a=;b=;"))
        .isEqualTo("HTTP/1.1 200");
  }

  /** Replies that wait for the loop are counted by no budget, so they must share the file. */
  @Test
  void aStrangersRequestMakesNoCopyOfAConsoleFile(@TempDir Path temp) throws Exception {
    Path jar = temp.resolve("console.jar");
    try (var zip = new ZipOutputStream(Files.newOutputStream(jar))) {
      zip.putNextEntry(new ZipEntry("console/assets/a.js"));
      zip.write(new byte[ASSET_BYTES]);
    }
    System.setProperty("tallymark.console", jar.toString());
    routes.add("GET", "/assets/:file", new ConsolePages()::asset);
    listen();
    assertThat(statusOf("/assets/a.js")).isEqualTo("HTTP/1.1 200");

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getTotalThreadAllocatedBytes();
    for (int i = 0; i < 20; i++) {
      statusOf("/assets/a.js");
    }
    assertThat(threads.getTotalThreadAllocatedBytes() - before).isLessThan(10L * ASSET_BYTES);
  }

  private void listen() throws Exception {
    address = Waits.freeAddress();
    loop.listen(address, () -> routes.listen(address, Optional.empty()));
  }

  private String statusOf(String target) throws IOException {
    try (var socket = new Socket(address.host(), address.port())) {
      socket
          .getOutputStream()
          .write(
              ("GET " + target + " HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")
                  .getBytes(UTF_8));
      InputStream reply = socket.getInputStream();
      String status = new String(reply.readNBytes(12), UTF_8);
      reply.transferTo(OutputStream.nullOutputStream());
      return status;
    }
  }
}
