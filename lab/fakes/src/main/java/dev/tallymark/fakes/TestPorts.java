package dev.tallymark.fakes;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Ports for tests that must know a port before they listen on it.
 *
 * <p>A port that the system chose is free for anybody once it is let go, and any outgoing
 * connection may take it. These lie between the ports of fleets and those that the system hands
 * out. Tests in other processes pass them over, because this one holds the UDP port of the same
 * number until it ends.
 */
public final class TestPorts {
  private static final int FIRST = 20_000;
  private static final int END = 32_768;
  private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

  private TestPorts() {}

  public static synchronized int claim() {
    for (int port = FIRST; port < END; port++) {
      try {
        CLAIMS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        return port;
      } catch (IOException _) {
        // It is taken.
      }
    }
    throw new IllegalStateException("no port is free from " + FIRST + " to " + END);
  }
}
