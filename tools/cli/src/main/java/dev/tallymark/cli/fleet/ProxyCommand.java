package dev.tallymark.cli.fleet;

import dev.tallymark.proxy.ProxyMain;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.wire.Transport;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code tallymark proxy}. */
@Command(name = "proxy", description = "Runs a fleet's fault proxy in the foreground.")
public final class ProxyCommand extends FleetCommand {
  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    System.out.println(
        "The proxy logs to " + dir.log(dir.config().process(Transport.PROXY).name()));
    ProxyMain.run(dir);
  }
}
