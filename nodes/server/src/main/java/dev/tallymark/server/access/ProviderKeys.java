package dev.tallymark.server.access;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A provider's signing keys, fetched on a thread of their own. Threads may share it. */
final class ProviderKeys {
  /**
   * @param keys those that may be used. They may be from an earlier fetch, or be none.
   * @param outage why the provider could not be asked, if it could not
   */
  record Fetched(JWKSet keys, Optional<String> outage) {}

  private static final long FRESH_NANOS = Duration.ofMinutes(5).toNanos();
  private static final long USABLE_NANOS = Duration.ofHours(12).toNanos();

  /** Strangers can cause fetches, so there is a pause between two. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int FETCH_MILLIS = 3_000;
  private static final int FETCH_BYTES = 256 << 10;

  private final Provider provider;
  private final LongSupplier nanoTime;
  private final DefaultResourceRetriever web =
      new DefaultResourceRetriever(FETCH_MILLIS, FETCH_MILLIS, FETCH_BYTES);
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("sign-in-keys").daemon().factory());

  private JWKSet keys = new JWKSet();
  private long fetchedAt;
  private long triedAt;
  private boolean lastTryFailed;
  private @Nullable CompletableFuture<Fetched> nextFetch;

  ProviderKeys(Provider provider, LongSupplier nanoTime) {
    this.provider = provider;
    this.nanoTime = nanoTime;
    triedAt = nanoTime.getAsLong() - PAUSE_NANOS;
    fetchedAt = triedAt;
  }

  /** The keys that serve with no fetch. During an outage old ones do, so that nobody waits. */
  synchronized JWKSet atHand() {
    if (age() < FRESH_NANOS) {
      return keys;
    }
    if (!lastTryFailed) {
      return new JWKSet();
    }
    var _ = fetch();
    return usable();
  }

  /** The outcome of a fetch that begins after this call. It never fails. */
  synchronized CompletableFuture<Fetched> fetch() {
    if (nextFetch == null) {
      var outcome = new CompletableFuture<Fetched>();
      long wait = triedAt + PAUSE_NANOS - nanoTime.getAsLong();
      var _ = thread.schedule(() -> outcome.complete(fetchNow()), wait, TimeUnit.NANOSECONDS);
      nextFetch = outcome;
    }
    return nextFetch;
  }

  private Fetched fetchNow() {
    synchronized (this) {
      nextFetch = null;
      triedAt = nanoTime.getAsLong();
    }
    try {
      return succeeded(readableKeys(read(keysAddress())));
    } catch (IOException | ParseException | RuntimeException e) {
      return failed(e.toString());
    }
  }

  /**
   * A key of an unknown type or curve, or that lacks a member, is ignored (RFC 7517, section 5).
   */
  private static JWKSet readableKeys(String text) throws ParseException {
    Map<String, Object>[] listed =
        JSONObjectUtils.getJSONObjectArray(JSONObjectUtils.parse(text), "keys");
    if (listed == null) {
      throw new ParseException("the provider's key set has no `keys`", 0);
    }
    var keys = new ArrayList<JWK>();
    for (Map<String, Object> key : listed) {
      try {
        keys.add(JWK.parse(key));
      } catch (ParseException | RuntimeException _) {
        // A token that it has signed is rejected, as is any whose key is not listed.
      }
    }
    return new JWKSet(keys);
  }

  private synchronized Fetched succeeded(JWKSet fetched) {
    keys = fetched;
    fetchedAt = triedAt;
    lastTryFailed = false;
    return new Fetched(keys, Optional.empty());
  }

  private synchronized Fetched failed(String why) {
    lastTryFailed = true;
    return new Fetched(usable(), Optional.of(why));
  }

  private JWKSet usable() {
    return age() < USABLE_NANOS ? keys : new JWKSet();
  }

  private long age() {
    return nanoTime.getAsLong() - fetchedAt;
  }

  private URI keysAddress() throws IOException, ParseException {
    if (provider.keys().isPresent()) {
      return provider.keys().get();
    }
    String issuer = provider.issuer().toString();
    URI discovery = URI.create(issuer.replaceFirst("/$", "") + "/.well-known/openid-configuration");
    Map<String, Object> document = JSONObjectUtils.parse(read(discovery));
    if (document.get("issuer") instanceof String named && !named.equals(issuer)) {
      throw new IOException(
          "%s names the issuer `%s`, but config/oidc.json has `%s`"
              .formatted(discovery, named, issuer));
    }
    URI address = JSONObjectUtils.getURI(document, "jwks_uri");
    if (address == null || !Provider.isSafe(address)) {
      throw new IOException(discovery + " has no `jwks_uri` with https");
    }
    return address;
  }

  private String read(URI address) throws IOException {
    return web.retrieveResource(address.toURL()).getContent();
  }
}
