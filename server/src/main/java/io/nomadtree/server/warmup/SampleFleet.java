package io.nomadtree.server.warmup;

import static io.nomadtree.server.warmup.SampleTree.PRICES_PATH;
import static io.nomadtree.server.warmup.SampleValues.nextInt;
import static io.nomadtree.server.warmup.SampleValues.pickElement;

import io.nomadtree.core.Placement;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.auth.TokenIssuer;
import io.nomadtree.server.warmup.SampleTree.Territory;
import io.nomadtree.server.warmup.SampleTree.Warehouse;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/** Devices that take turns to work on a {@link SampleTree} and to sync. Thread-safe. */
public final class SampleFleet {
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(1);
  private static final int REPS_PER_OFFICE_DEVICE = 20;
  private static final int SYNCS_PER_FULL_DOWNLOAD = 200;
  private static final int SYNCS_PER_LOST_REPLY = 100;

  /** {@code work} queues one piece of work, of which a sync has up to {@code maxWorkCount}. */
  private record Member(SampleDevice device, Runnable work, int maxWorkCount) {}

  private final SampleConnection connection;
  private final TokenIssuer issuer;
  private final String administratorToken;
  private final SampleDevice loader;
  private final SampleTree tree;
  private final Queue<Member> idleMembers = new ConcurrentLinkedQueue<>();

  public SampleFleet(SampleConnection connection, TokenIssuer issuer) {
    this.connection = connection;
    this.issuer = issuer;
    administratorToken = issuer.issueToken(Principal.createAdministrator("loader"), TOKEN_LIFETIME);
    loader = new SampleDevice(connection, administratorToken, createRandomKey(), List.of());
    tree = new SampleTree(loader);
    for (int index = 0; index < tree.territories.size(); index++) {
      idleMembers.add(createRep(index));
      if (index % REPS_PER_OFFICE_DEVICE == 0) {
        idleMembers.add(createClerk(index));
      }
    }
  }

  /**
   * Loads the rules and the tree into the empty cluster, before the first sync. A failed call can
   * be repeated.
   */
  public void loadTree() throws IOException, InterruptedException {
    try (InputStream rules = SampleFleet.class.getResourceAsStream("sample-rules.json")) {
      connection.postRules(administratorToken, Objects.requireNonNull(rules).readAllBytes());
    }
    loader.sync();
  }

  /** Syncs the device that has been idle for longest, and returns its verdicts. */
  public List<Verdict> syncNextDevice() throws IOException, InterruptedException {
    Member member = idleMembers.remove();
    try {
      if (member.device.getWatermark() != 0) {
        for (int count = nextInt(member.maxWorkCount + 1); count > 0; count--) {
          member.work.run();
        }
      }
      if (nextInt(SYNCS_PER_FULL_DOWNLOAD) == 0) {
        member.device.resetCursor();
      }
      if (nextInt(SYNCS_PER_LOST_REPLY) == 0) {
        member.device.syncWithoutReply();
      }
      return member.device.sync();
    } finally {
      idleMembers.add(member);
    }
  }

  /** Each territory has two reps. Every eighth rep subscribes to single accounts. */
  private Member createRep(int index) {
    List<Territory> all = tree.territories;
    List<Territory> own = List.of(all.get(index), all.get((index + 1) % all.size()));
    Warehouse warehouse = tree.warehouses.get(index % tree.warehouses.size());
    List<String> writePaths = new ArrayList<>();
    List<Subscription> subscriptions = new ArrayList<>();
    for (Territory territory : own) {
      writePaths.add(territory.path());
      if (index % 8 == 0) {
        territory.accounts().forEach(account -> subscriptions.add(subscribeTo(account.path())));
      } else {
        Subscription whole = subscribeTo(territory.path());
        subscriptions.add(index % 8 == 4 ? whole.toBuilder().setDepth(4).build() : whole);
      }
    }
    boolean servesKeyAccount = index % 10 == 1;
    if (servesKeyAccount) {
      String path = tree.keyAccount.path();
      writePaths.add(path);
      subscriptions.add(
          subscribeTo(path).toBuilder()
              .addExcludedPaths(path + "/orders")
              .addExcludedPaths(path + "/visits")
              .build());
    }
    subscriptions.add(subscribeTo(warehouse.path()));
    subscriptions.add(subscribeTo(PRICES_PATH));
    Principal principal =
        new Principal(
            "rep-" + index, false, List.of(PRICES_PATH), writePaths, List.of(warehouse.path()));
    long homeKey =
        Placement.NEAR.createKey(own.getFirst().node().placementKey(), createRandomKey());
    SampleDevice device =
        new SampleDevice(
            connection, issuer.issueToken(principal, TOKEN_LIFETIME), homeKey | 1, subscriptions);
    SampleWork work = new SampleWork(tree, device, warehouse);
    return new Member(
        device,
        () -> work.queueRepWork(pickElement(own), servesKeyAccount),
        index % 20 == 3 ? 100 : 8);
  }

  /** A clerk carries another territory after each piece of work. */
  private Member createClerk(int index) {
    Warehouse warehouse = tree.warehouses.get(index % tree.warehouses.size());
    List<String> writePaths = List.of(PRICES_PATH, "/stock", "/territories");
    Principal principal =
        new Principal("office-" + index, false, List.of(), writePaths, List.of())
            .withRoles(List.of("office"));
    SampleDevice device =
        new SampleDevice(
            connection, issuer.issueToken(principal, TOKEN_LIFETIME), createRandomKey(), List.of());
    SampleWork work = new SampleWork(tree, device, warehouse);
    return new Member(
        device,
        () -> {
          work.queueOfficeWork();
          String territoryPath = pickElement(tree.territories).path();
          device.subscribe(List.of(subscribeTo(territoryPath), subscribeTo(warehouse.path())));
        },
        2);
  }

  private static long createRandomKey() {
    return ThreadLocalRandom.current().nextLong() | 1;
  }

  private static Subscription subscribeTo(String path) {
    return Subscription.newBuilder().setPath(path).build();
  }
}
