package io.nomadtree.core.codec;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SubscriptionList;
import io.nomadtree.protocol.SyncEnd;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The wire forms of the subscriptions and the scope of a sync with {@code subscriptions_digest}.
 */
public final class SubscriptionLists {
  private SubscriptionLists() {}

  public static ByteString serialize(List<Subscription> subscriptions) {
    return SubscriptionList.newBuilder().addAllSubscriptions(subscriptions).build().toByteString();
  }

  /** Writes {@code scope} to {@code end} as its difference from {@code requested}. */
  public static void encodeScope(
      List<Subscription> requested, List<Subscription> scope, SyncEnd.Builder end) {
    BitSet omitted = new BitSet();
    if (!scope.equals(requested)) {
      Set<Subscription> carried = new HashSet<>(scope);
      for (int i = 0; i < requested.size(); i++) {
        omitted.set(i, !carried.contains(requested.get(i)));
      }
      Set<Subscription> known = new HashSet<>(requested);
      scope.stream().filter(known::add).forEach(end::addScope);
    }
    end.setOmittedSubscriptions(ByteString.copyFrom(omitted.toByteArray()));
  }

  /** Returns the scope that {@link #encodeScope} has written, possibly in another order. */
  public static List<Subscription> decodeScope(List<Subscription> requested, SyncEnd end) {
    BitSet omitted = BitSet.valueOf(end.getOmittedSubscriptions().toByteArray());
    List<Subscription> scope = new ArrayList<>(requested.size());
    for (int i = 0; i < requested.size(); i++) {
      if (!omitted.get(i)) {
        scope.add(requested.get(i));
      }
    }
    scope.addAll(end.getScopeList());
    return scope;
  }
}
