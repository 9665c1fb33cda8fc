package io.nomadtree.integration.office;

import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscription above a token's grants becomes one subscription for each grant. */
class ManyGrantsTest extends LargeDataTestBase {
  @Override
  LocalClusterOptions getOptions() {
    return createOptions(256).withReplicaCount(1).withNodeCount(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/sync", "/v1/watch", "/v1/register"})
  void rejectsSubscriptionsWhoseReadablePartsExceedHeap(String route) {
    List<String> grants = IntStream.range(0, 500).mapToObj(index -> "/a/" + index).toList();
    Principal rep = new Principal("rep", false, grants, List.of(), List.of());
    String token = cluster.getTokenIssuer().issueToken(rep, Duration.ofHours(1));
    ApiCaller caller = new ApiCaller(admin.url(), token, topPath);
    String subscriptions =
        IntStream.range(0, 10_000)
            .mapToObj("{'path':'/','depth':%d}"::formatted)
            .collect(Collectors.joining(","));
    String prefix = route.equals("/v1/sync") ? "'protocolVersion':2,'homeKey':'1'," : "";

    OfficeTestBase.assertFails(
        () -> caller.post(route, "{%s'subscriptions':[%s]}", prefix, subscriptions),
        "subscriptions have more than 10000 paths");
  }
}
