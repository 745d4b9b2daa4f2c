package dev.tallymark.cli.fleet;

import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code tallymark certify}. */
@Command(
    name = "certify",
    description = "Gives nodes new keys and certificates, before the old ones expire.")
public final class CertifyCommand extends FleetCommand {
  @Parameters(paramLabel = "NODE", description = "Such as d007-a (default: all).")
  private List<String> names = List.of();

  @Override
  void run(FleetDir dir) throws IOException {
    FleetConfig config = dir.config();
    var authority = new Authority(new Keys(dir));
    List<Endpoint> processes =
        names.isEmpty() ? config.processes() : names.stream().map(config::process).toList();
    for (Endpoint process : processes) {
      authority.certify(process.host(), process.name());
    }
    System.out.printf(
        "%s certificates are new. Copy keys/HOST to each host, and restart its nodes one by one.%n",
        processes.size());
  }
}
