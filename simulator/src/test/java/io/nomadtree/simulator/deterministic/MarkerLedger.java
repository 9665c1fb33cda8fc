package io.nomadtree.simulator.deterministic;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Issues unique texts, and knows whose data each one is, from the requests alone. An account is a
 * number. It shares nothing with the server's search for the members of an erasure.
 */
final class MarkerLedger {
  /** The ownership of markers that move together, such as the name and the fields of an order. */
  static final class Ownership {
    /** Each can have a copy, so the markers are gone once all are erased. */
    private final Set<Integer> owners = new HashSet<>();

    /** The present and the former owners. */
    private final Set<Integer> associates = new HashSet<>();

    boolean isShared() {
      return owners.size() > 1;
    }
  }

  /** {@code base} is that of the transaction which has entered it. */
  private record Marker(String text, Ownership ownership, boolean isAccountField, long base) {}

  private record Erasure(Set<Integer> accounts, boolean isWhole, long timestamp) {}

  private final int accountCount;
  private final List<Ownership> ownerships = new ArrayList<>();
  private final List<Marker> markers = new ArrayList<>();
  private final List<Erasure> erasures = new ArrayList<>();
  private final Map<Integer, Integer> survivorsByDuplicate = new HashMap<>();

  /** After the revert of a merge, late work for either account can have reached the other. */
  private final Map<Integer, Set<Integer>> peersByAccount = new HashMap<>();

  private int textCount;

  MarkerLedger(int accountCount) {
    this.accountCount = accountCount;
  }

  /** The texts ascend, so that each wins a {@code max}. */
  String createText() {
    return "mk%04dz".formatted(textCount++);
  }

  Ownership createOwnership(int account) {
    ownerships.add(new Ownership());
    transfer(ownerships.getLast(), account);
    return ownerships.getLast();
  }

  void addMarker(String text, Ownership ownership, boolean isAccountField, long base) {
    markers.add(new Marker(text, ownership, isAccountField, base));
  }

  /** For a move, or a retry that is redirected. */
  void transfer(Ownership ownership, int account) {
    ownership.owners.clear();
    addOwners(ownership, peersByAccount.getOrDefault(account, Set.of(account)));
  }

  private static void addOwners(Ownership ownership, Set<Integer> accounts) {
    ownership.owners.addAll(accounts);
    ownership.associates.addAll(accounts);
  }

  void recordMerge(int duplicate, int survivor) {
    survivorsByDuplicate.put(duplicate, survivor);
  }

  void revertMerge(int duplicate) {
    Set<Integer> peers = new HashSet<>();
    for (int account : listGroup(findSurvivor(duplicate))) {
      peers.addAll(peersByAccount.getOrDefault(account, Set.of(account)));
    }
    survivorsByDuplicate.remove(duplicate);
    peers.forEach(account -> peersByAccount.put(account, peers));
    ownerships.stream()
        .filter(ownership -> !Collections.disjoint(ownership.associates, peers))
        .forEach(ownership -> addOwners(ownership, peers));
  }

  /** Returns the account into which {@code account} is merged in the end, or itself. */
  int findSurvivor(int account) {
    Integer survivor = survivorsByDuplicate.get(account);
    return survivor == null ? account : findSurvivor(survivor);
  }

  private Set<Integer> listGroup(int survivor) {
    return IntStream.range(0, accountCount)
        .filter(account -> findSurvivor(account) == survivor)
        .boxed()
        .collect(Collectors.toSet());
  }

  void recordErasure(int account, boolean isWhole, long timestamp) {
    erasures.add(new Erasure(listGroup(account), isWhole, timestamp));
  }

  boolean hasErasure(int account) {
    return erasures.stream().anyMatch(each -> each.accounts.contains(account));
  }

  /** Returns whether a view at {@code timestamp} follows an erasure of the whole account. */
  boolean isErasedAt(int account, long timestamp) {
    return erasures.stream()
        .anyMatch(
            each -> each.isWhole && each.accounts.contains(account) && each.timestamp <= timestamp);
  }

  /** Returns the markers of which no copy may remain. */
  List<String> listErasedTexts() {
    return markers.stream()
        .filter(marker -> listErasedAccounts(marker).containsAll(marker.ownership.owners))
        .map(Marker::text)
        .toList();
  }

  /** Returns the markers that no erasure may touch. */
  List<String> listIntactTexts() {
    return markers.stream()
        .filter(
            marker -> Collections.disjoint(listErasedAccounts(marker), marker.ownership.associates))
        .map(Marker::text)
        .toList();
  }

  private Set<Integer> listErasedAccounts(Marker marker) {
    return erasures.stream()
        .filter(each -> marker.base < each.timestamp && (each.isWhole || marker.isAccountField))
        .flatMap(each -> each.accounts.stream())
        .collect(Collectors.toSet());
  }
}
