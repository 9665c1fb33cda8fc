package io.nomadtree.server.auth;

import io.nomadtree.server.proto.TokenEnding;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Token endings, without those that another one covers. The result depends neither on the order of
 * the additions nor on a clock. Not thread-safe, unless it is only read.
 */
public final class TokenEndingSet {
  private final Map<String, List<TokenEnding>> endingsBySubject = new LinkedHashMap<>();

  /** Returns whether adding {@code ending} would change nothing. */
  public boolean covers(TokenEnding ending) {
    return getEndings(ending.getSubject()).stream().anyMatch(other -> covers(other, ending));
  }

  /** Adds {@code ending} unless it is covered. Removes and returns those that it covers. */
  public List<TokenEnding> addEnding(TokenEnding ending) {
    if (covers(ending)) {
      return List.of();
    }
    List<TokenEnding> endings =
        endingsBySubject.computeIfAbsent(ending.getSubject(), _ -> new ArrayList<>(1));
    List<TokenEnding> covered = endings.stream().filter(other -> covers(ending, other)).toList();
    endings.removeIf(other -> covers(ending, other));
    endings.add(ending);
    return covered;
  }

  List<TokenEnding> getEndings(String subject) {
    return endingsBySubject.getOrDefault(subject, List.of());
  }

  public List<TokenEnding> listEndings() {
    return endingsBySubject.values().stream().flatMap(List::stream).toList();
  }

  /**
   * Returns whether {@code wider} ends each token that {@code narrower} ends, for one subject. Of
   * two that end the same tokens, the later covers the earlier.
   */
  private static boolean covers(TokenEnding wider, TokenEnding narrower) {
    if (removeEffectiveTime(wider).equals(removeEffectiveTime(narrower))) {
      return wider.getEffectiveMillis() >= narrower.getEffectiveMillis();
    }
    if (wider.hasFingerprint()) {
      return false;
    }
    return narrower.hasFingerprint()
        ? narrower.hasTokenIssuedMillis()
            && narrower.getTokenIssuedMillis() < wider.getIssuedBeforeMillis()
        : narrower.getIssuedBeforeMillis() <= wider.getIssuedBeforeMillis();
  }

  private static TokenEnding removeEffectiveTime(TokenEnding ending) {
    return ending.toBuilder().clearEffectiveMillis().build();
  }
}
