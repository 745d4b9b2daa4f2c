package dev.tallymark.cli.fleet;

import dev.tallymark.server.config.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A systemd service for each process of this host, and a target that has them all. */
final class Units {
  private static final String SERVICE =
      """
      [Unit]
      Description=Tallymark node %s
      Wants=network-online.target
      After=network-online.target
      PartOf=tallymark.target
      # Started on an empty mount point, a node would take its disk for lost.
      RequiresMountsFor=%s %s
      # Any start is safe, and a depot that stays down holds up the whole fleet.
      StartLimitIntervalSec=0

      [Service]
      Type=exec
      User=%s
      ExecStart=%s
      Restart=always
      RestartSec=1
      # The node has been removed from the fleet.
      RestartPreventExitStatus=78
      # On SIGTERM a member hands over to a spare. Whatever it has confirmed is on its disk already.
      TimeoutStopSec=10
      SuccessExitStatus=143 SIGKILL
      LimitNOFILE=65536
      UMask=0077
      NoNewPrivileges=yes
      CapabilityBoundingSet=
      PrivateDevices=yes
      ProtectSystem=full
      ProtectKernelTunables=yes
      ProtectKernelModules=yes
      ProtectControlGroups=yes
      RestrictSUIDSGID=yes
      """;

  private static final String TARGET =
      """
      [Unit]
      Description=This host's Tallymark nodes
      Wants=%s

      [Install]
      WantedBy=multi-user.target
      """;

  private Units() {}

  static void write(Path directory, StartLines lines, List<Endpoint> processes) throws IOException {
    Files.createDirectories(directory);
    var names = new ArrayList<String>();
    for (Endpoint process : processes) {
      names.add("tallymark-" + process.name() + ".service");
      Files.writeString(
          directory.resolve(names.getLast()),
          SERVICE.formatted(
              process.name(),
              quote(lines.dir().root().toString()),
              quote(lines.share().dataOf(lines.dir(), process.name()).toString()),
              System.getProperty("user.name"),
              lines.of(process).stream()
                  .map(word -> quote(word.replace("$", "$$")))
                  .collect(Collectors.joining(" "))));
    }
    Files.writeString(
        directory.resolve("tallymark.target"), TARGET.formatted(String.join(" ", names)));
    for (String name : names) {
      Folders.sync(directory.resolve(name));
    }
    Folders.sync(directory.resolve("tallymark.target"));
    Folders.sync(directory);
  }

  private static String quote(String word) {
    return '"' + word.replace("\\", "\\\\").replace("\"", "\\\"").replace("%", "%%") + '"';
  }
}
