package io.nomadtree.server.warmup;

import static io.nomadtree.server.warmup.SampleTree.KEY_ACCOUNT_PATH;
import static io.nomadtree.server.warmup.SampleTree.PRICES_PATH;
import static io.nomadtree.server.warmup.SampleTree.STOCK_PATH;

import io.nomadtree.core.Placement;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.auth.TokenIssuer;
import io.nomadtree.server.warmup.SampleTree.Account;
import io.nomadtree.server.warmup.SampleTree.Territory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Devices that take turns to work on a {@link SampleTree} and to sync. Thread-safe. */
public final class SampleFleet {
  private static final Duration TOKEN_LIFETIME = Duration.ofDays(1);
  private static final int REPS_PER_OFFICE_DEVICE = 20;
  private static final int SYNCS_PER_FULL_DOWNLOAD = 200;

  /** {@code work} queues one piece of work, of which a sync has up to {@code maxWorkCount}. */
  private record Member(SampleDevice device, Consumer<SampleDevice> work, int maxWorkCount) {}

  private final SampleConnection connection;
  private final TokenIssuer issuer;
  private final SampleDevice loader;
  private final SampleTree tree;
  private final Queue<Member> idleMembers = new ConcurrentLinkedQueue<>();

  public SampleFleet(SampleConnection connection, TokenIssuer issuer) {
    this.connection = connection;
    this.issuer = issuer;
    loader = createOfficeDevice("loader");
    tree = new SampleTree(loader);
    for (int index = 0; index < tree.getTerritories().size(); index++) {
      idleMembers.add(createRep(index));
      if (index % REPS_PER_OFFICE_DEVICE == 0) {
        idleMembers.add(
            new Member(createOfficeDevice("office-" + index), tree::queueOfficeWork, 2));
      }
    }
  }

  /**
   * Loads the tree into the empty cluster, before the first sync. A failed call can be repeated.
   */
  public void loadTree() throws IOException, InterruptedException {
    loader.sync();
  }

  /** Syncs the device that has been idle for longest, and returns its verdicts. */
  public List<Verdict> syncNextDevice() throws IOException, InterruptedException {
    Member member = idleMembers.remove();
    try {
      ThreadLocalRandom random = ThreadLocalRandom.current();
      if (member.device.getWatermark() != 0) {
        for (int count = random.nextInt(member.maxWorkCount + 1); count > 0; count--) {
          member.work.accept(member.device);
        }
      }
      if (random.nextInt(SYNCS_PER_FULL_DOWNLOAD) == 0) {
        member.device.resetCursor();
      }
      return member.device.sync();
    } finally {
      idleMembers.add(member);
    }
  }

  /** Each territory has two reps. Every fourth rep subscribes to single accounts. */
  private Member createRep(int index) {
    List<Territory> all = tree.getTerritories();
    List<Territory> own = List.of(all.get(index), all.get((index + 1) % all.size()));
    List<String> paths = own.stream().map(Territory::path).toList();
    Stream<String> carriedPaths =
        index % 4 == 0
            ? own.stream().flatMap(territory -> territory.accounts().stream()).map(Account::path)
            : Stream.concat(paths.stream(), Stream.of(PRICES_PATH, STOCK_PATH));
    List<Subscription> subscriptions = new ArrayList<>();
    carriedPaths.forEach(path -> subscriptions.add(createSubscription(path).build()));
    if (index % 10 == 1) {
      subscriptions.add(createSubscription(KEY_ACCOUNT_PATH).setDepth(0).build());
    }
    Principal principal =
        new Principal(
            "rep-" + index,
            false,
            List.of(PRICES_PATH),
            Stream.concat(paths.stream(), Stream.of(KEY_ACCOUNT_PATH)).toList(),
            List.of(STOCK_PATH));
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long homeKey =
        Placement.NEAR.createKey(all.get(index).node().placementKey(), random.nextLong());
    return new Member(
        new SampleDevice(
            connection, issuer.issueToken(principal, TOKEN_LIFETIME), homeKey | 1, subscriptions),
        rep -> tree.queueRepWork(rep, own.get(ThreadLocalRandom.current().nextInt(own.size()))),
        index % 10 == 0 ? 40 : 8);
  }

  private SampleDevice createOfficeDevice(String subject) {
    return new SampleDevice(
        connection,
        issuer.issueToken(Principal.createAdministrator(subject), TOKEN_LIFETIME),
        ThreadLocalRandom.current().nextLong() | 1,
        List.of(createSubscription(STOCK_PATH).build()));
  }

  private static Subscription.Builder createSubscription(String path) {
    return Subscription.newBuilder().setPath(path);
  }
}
