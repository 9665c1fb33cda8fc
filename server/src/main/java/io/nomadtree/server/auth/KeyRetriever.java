package io.nomadtree.server.auth;

import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jose.util.ResourceRetriever;
import java.io.IOException;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/** Fetches the identity provider's keys, and records when that last succeeded. Thread-safe. */
final class KeyRetriever implements ResourceRetriever {
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int MAX_BYTES = 1 << 20;

  /** Above the library's 30 s between fetches, and below the 5 minutes of its cache. */
  private static final Duration MAX_AGE = Duration.ofMinutes(1);

  private final ResourceRetriever delegate =
      new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_BYTES);
  private final InstantSource clock;
  private volatile Instant lastFetchStart = Instant.EPOCH;
  private volatile boolean isFailing;

  KeyRetriever(InstantSource clock) {
    this.clock = clock;
  }

  @Override
  public Resource retrieveResource(URL url) throws IOException {
    Instant start = clock.instant();
    isFailing = true;
    Resource resource = delegate.retrieveResource(url);
    try {
      JWKSet.parse(resource.getContent());
    } catch (ParseException e) {
      throw new IOException("the reply of " + url + " is no JWK set", e);
    }
    isFailing = false;
    lastFetchStart = start;
    return resource;
  }

  /** Returns whether the last fetch has failed or is in progress. */
  boolean isFailing() {
    return isFailing;
  }

  /** Returns whether the cached keys are recent, and from after {@code instant}. */
  boolean hasKeysFromAfter(Instant instant) {
    Instant fetchStart = lastFetchStart;
    return fetchStart.isAfter(instant) && fetchStart.plus(MAX_AGE).isAfter(clock.instant());
  }
}
