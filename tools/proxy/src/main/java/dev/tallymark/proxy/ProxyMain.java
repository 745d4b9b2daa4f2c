package dev.tallymark.proxy;

import dev.tallymark.server.Daemon;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.wire.Transport;
import java.io.IOException;
import java.nio.file.Path;

/** The process of the fault proxy. */
public final class ProxyMain {
  private ProxyMain() {}

  /** The fleet's directory, and the name "proxy", by which {@code down} knows the process. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    run(new FleetDir(Path.of(arguments[0])));
  }

  public static void run(FleetDir dir) throws IOException, InterruptedException {
    Daemon.run(dir, Transport.PROXY, () -> new ProxyServer(dir).start());
  }
}
