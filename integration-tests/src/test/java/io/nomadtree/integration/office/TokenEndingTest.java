package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.core.NodeId;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.integration.device.ClusterTestBase;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.proto.TokenEndingList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenEndingTest extends OfficeTestBase {
  @TempDir Path directory;

  @Test
  void endsEarlierTokensOnEveryNodeAndKeepsTheOutboxForTheReplacement() throws IOException {
    String replacement = issueToken("west", Duration.ofHours(1));
    Path store = directory.resolve("store");
    NodeId acme = NodeId.parse(admin.getId("~/west/acme"));
    TransactionId order;
    assertAccepted(west.token());
    try (Device rep = Device.open(store, ClientOptions.of(cluster.getUrls(), west.token()))) {
      rep.subscribe(topPath);
      rep.sync(SYNC_TIMEOUT);
      order = rep.transact(tx -> tx.insert(acme, "order", Map.of())).id();

      assertThat(endTokens("--older-than", writeToken(replacement)).assertSuccess())
          .startsWith("Ended the tokens of " + testName + "west that were issued before");

      assertThatThrownBy(() -> rep.sync(SYNC_TIMEOUT)).hasMessageContaining("has ended");
    }
    admin.post("/v1/devices/update", "{'subject':'%swest','action':'REVOKE'}", testName);
    admin.reinstateSubject(testName + "west");
    assertEnded(west.token());

    try (Device rep = Device.open(store, ClientOptions.of(cluster.getUrls(), replacement))) {
      rep.sync(SYNC_TIMEOUT);
      assertThat(rep.findVerdict(order).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    }
  }

  @Test
  void endsOneTokenAloneAndThenAllThatTheSubjectHas() throws IOException {
    String lost = issueToken("west", Duration.ofHours(2));

    endTokens("--only", writeToken(lost)).assertSuccess();
    assertEnded(lost);
    assertAccepted(west.token());

    endTokens("--subject", testName + "west").assertSuccess();
    assertEnded(west.token());
    assertAccepted(issueToken("west", Duration.ofHours(1)));
  }

  @Test
  void replacesTheEndingsThatALaterOneCoversAndRevivesNoToken() throws Exception {
    String first = issueToken("west", Duration.ofHours(2));
    endTokens("--only", writeToken(first)).assertSuccess();
    String second = issueToken("west", Duration.ofHours(1));
    endTokens("--only", writeToken(second)).assertSuccess();

    endTokens("--older-than", writeToken(second)).assertSuccess();

    assertEnded(first);
    assertEnded(second);
    Path copy = cluster.getDataDirectory(1).resolve("token-endings");
    waitUntil(() -> readEndings(copy).stream().anyMatch(TokenEnding::hasIssuedBeforeMillis));
    assertThat(readEndings(copy))
        .extracting(TokenEnding::hasFingerprint)
        .containsExactlyInAnyOrder(true, false);
  }

  @Test
  void rejectsRequestsThatWouldLockOutOrMeanNothing() throws IOException {
    String route = "/v1/tokens/end";
    assertFails(() -> west.post(route, "{'subject':'other'}"), "NOT_AUTHORIZED");
    assertFails(() -> admin.post(route, "{'subject':''}"), "MALFORMED", "subject");
    assertFails(
        () -> admin.post(route, "{'subject':'a','issuedBefore':'2999-01-01T00:00:00Z'}"),
        "cluster's time");
    endTokens("--subject", "admin").assertFailure(1, "the caller's own");
    endTokens("--only", writeToken("text")).assertFailure(1, "not a signed JWT");
  }

  private void assertAccepted(String token) {
    for (String url : cluster.getUrls()) {
      assertThat(new ApiCaller(url, token, topPath).getId("~/west")).isNotNull();
    }
  }

  private void assertEnded(String token) {
    for (String url : cluster.getUrls()) {
      ApiCaller caller = new ApiCaller(url, token, topPath);
      assertFails(() -> caller.getId("~/west"), "UNAUTHENTICATED", "has ended");
      assertFails(
          () -> caller.transact("key", formatSet("~/west/acme", "phone", 2)), "UNAUTHENTICATED");
    }
  }

  private List<TokenEnding> readEndings(Path file) throws IOException {
    return TextFormat.parse(Files.readString(file), TokenEndingList.class).getEndingsList().stream()
        .filter(ending -> ending.getSubject().equals(testName + "west"))
        .toList();
  }

  private Path writeToken(String token) throws IOException {
    return Files.writeString(directory.resolve("token"), token + "\n");
  }

  private static CommandResult endTokens(String option, Object value) {
    return CommandResult.runCommand(
        "token", "end", option, value, "--cluster", ClusterTestBase.getSharedDirectory());
  }
}
