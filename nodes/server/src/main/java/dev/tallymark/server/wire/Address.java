package dev.tallymark.server.wire;

/** Where something listens. */
public record Address(String host, int port) {
  public static final String LOOPBACK = "127.0.0.1";

  /** What to bind: a fleet on loopback is out of other machines' reach, and any other is not. */
  public String listenHost() {
    return isLoopback(host) ? host : "0.0.0.0";
  }

  public static boolean isLoopback(String host) {
    return host.equals("localhost") || host.startsWith("127.");
  }

  public String url(boolean tls) {
    return (tls ? "https://" : "http://") + host + ":" + port;
  }
}
