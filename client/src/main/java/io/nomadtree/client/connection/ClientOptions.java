package io.nomadtree.client.connection;

import java.security.SecureRandom;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/**
 * How a client reaches the cluster, and its sources of time and randomness.
 *
 * @param urls supplies the base URLs of the nodes; called before each request
 * @param tokens supplies the bearer token; called before each request and each save, so offline it
 *     must return its last token or throw without delay. It is called once more if the server
 *     rejects the token. Surrounding white space, such as a file's newline, is ignored
 * @param random the source of transaction nonces, placement keys and jitter. Two stores must never
 *     draw the same nonces, so only a simulation should replace the default {@link SecureRandom}
 */
public record ClientOptions(
    Supplier<List<String>> urls,
    Supplier<String> tokens,
    Connection connection,
    Clock clock,
    Random random) {
  private static final Random SECURE_RANDOM = new SecureRandom();

  public static ClientOptions of(List<String> urls, String token) {
    List<String> copy = List.copyOf(urls);
    return of(() -> copy, () -> token);
  }

  public static ClientOptions of(Supplier<List<String>> urls, Supplier<String> tokens) {
    return new ClientOptions(urls, tokens, new OkHttpConnection(), Clock.SYSTEM, SECURE_RANDOM);
  }

  /** Returns the current token without surrounding white space. */
  public String getToken() {
    return tokens.get().trim();
  }

  public ClientOptions withConnection(Connection newConnection) {
    return new ClientOptions(urls, tokens, newConnection, clock, random);
  }

  public ClientOptions withClock(Clock newClock) {
    return new ClientOptions(urls, tokens, connection, newClock, random);
  }

  public ClientOptions withRandom(Random newRandom) {
    return new ClientOptions(urls, tokens, connection, clock, newRandom);
  }
}
