package dev.tallymark.cli.connect;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A relay to a local port that can fall silent, as a client does whose machine loses power. */
final class DeadLine implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile @Nullable String lastWords;
  private volatile boolean dead;

  DeadLine(int serverPort) throws IOException {
    Thread.startVirtualThread(() -> accept(serverPort));
  }

  int port() {
    return listener.getLocalPort();
  }

  /** It carries nothing after the next packet that has this text. */
  void dieAfter(String text) {
    lastWords = text;
  }

  boolean isDead() {
    return dead;
  }

  private void accept(int serverPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        var server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
        sockets.addAll(List.of(client, server));
        Thread.startVirtualThread(() -> carry(client, server));
        Thread.startVirtualThread(() -> carry(server, client));
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }

  private void carry(Socket from, Socket to) {
    byte[] bytes = new byte[1 << 16];
    try {
      for (int size; (size = from.getInputStream().read(bytes)) > 0 && !dead; ) {
        String text = new String(bytes, 0, size, ISO_8859_1);
        boolean isLast = lastWords instanceof String words && text.contains(words);
        if (isLast) {
          dead = true;
        }
        // The last packet is torn, so the server is left in the middle of a statement.
        to.getOutputStream().write(bytes, 0, isLast ? size - 1 : size);
      }
    } catch (IOException _) {
      // The other end hears nothing of this.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
