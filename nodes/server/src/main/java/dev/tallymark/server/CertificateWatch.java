package dev.tallymark.server;

import dev.tallymark.server.wire.Loop;
import dev.tallymark.server.wire.Tls;
import io.vertx.core.Future;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes up a new key and certificate when the node's file changes, so that no renewal needs a
 * restart.
 */
final class CertificateWatch {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateWatch.class);
  private static final long LOOK_MILLIS = 2_000;

  private final Loop loop;
  private final Path file;
  private final String name;
  private final String authority;
  private final Function<Tls, Future<?>> renew;

  /** What the file last held, whether or not that could be used. */
  private String seen;

  CertificateWatch(Loop loop, Path file, String name, Tls inUse, Function<Tls, Future<?>> renew) {
    this.loop = loop;
    this.file = file;
    this.name = name;
    this.renew = renew;
    authority = inUse.authority();
    seen = inUse.own();
  }

  void start() {
    loop.afterAbout(LOOK_MILLIS, this::look);
  }

  private void look() {
    start();
    String text;
    try {
      text = Files.readString(file);
    } catch (IOException _) {
      text = "";
    }
    if (!text.equals(seen)) {
      seen = text;
      takeUp(new Tls(authority, text));
    }
  }

  private void takeUp(Tls tls) {
    try {
      tls.check(name, Instant.now());
      renew
          .apply(tls)
          .onComplete(_ -> LOG.info("{} has taken up a new certificate", name), this::refuse);
    } catch (GeneralSecurityException e) {
      refuse(e);
    }
  }

  private void refuse(Throwable why) {
    LOG.warn("{} keeps its certificate, since {} cannot be used: {}", name, file, why.getMessage());
  }
}
