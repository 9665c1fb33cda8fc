package io.nomadtree.server.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.proto.TokenEndingList;
import io.nomadtree.server.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EndedTokensTest {
  private static final TokenIdentity TOKEN = new TokenIdentity("rep", 1000, "header.payload");
  private static final TokenEndingList EMPTY = TokenEndingList.getDefaultInstance();
  private static final TokenEndingList ENDED =
      TokenEndingList.newBuilder()
          .setDigest(1)
          .addEndings(TokenEnding.newBuilder().setSubject("rep").setIssuedBeforeMillis(1001))
          .build();

  private final List<CompletableFuture<TokenEndingList>> reads = new ArrayList<>();
  private long nowMillis;
  private final EndedTokens tokens =
      new EndedTokens(
          _ -> {
            reads.add(new CompletableFuture<>());
            return reads.getLast();
          },
          () -> nowMillis);

  @Test
  void acceptsNothingByReplyThatWasRequestedBeforeTheLease() {
    CompletableFuture<Void> early = tokens.checkToken(TOKEN, TokenUse.DEFAULT);
    nowMillis += EndedTokens.LEASE_MILLIS;
    reads.getFirst().complete(EMPTY);
    CompletableFuture<Void> late = tokens.checkToken(TOKEN, TokenUse.DEFAULT);

    assertThat(early).isCompleted();
    assertThat(late).isNotDone();
    reads.getLast().complete(ENDED);
    assertThatThrownBy(late::join).hasMessageContaining("issued before");
    assertThat(tokens.checkToken(new TokenIdentity("rep", 1001, "other"), TokenUse.DEFAULT))
        .isCompleted();
  }

  @Test
  void refreshesWithoutDelayingRequestsAndKeepsListWithSameDigest() {
    var _ = tokens.checkToken(TOKEN, TokenUse.DEFAULT);
    reads.getFirst().complete(ENDED);
    nowMillis += EndedTokens.LEASE_MILLIS / 2;

    assertThat(tokens.checkToken(new TokenIdentity("other", 0, "other"), TokenUse.DEFAULT))
        .isCompleted();
    assertThat(tokens.checkToken(TOKEN, TokenUse.DEFAULT)).isCompletedExceptionally();
    assertThat(reads).hasSize(2);
    reads.getLast().complete(ENDED.toBuilder().clearEndings().build());
    assertThat(tokens.checkToken(TOKEN, TokenUse.DEFAULT)).isCompletedExceptionally();
  }

  @Test
  void keepsOnlyTheLatestEndingOfASubject() {
    for (long millis : List.of(900L, 1001L, 800L)) {
      var _ = tokens.refreshCopy();
      TokenEndingList.Builder list = ENDED.toBuilder().setDigest(millis);
      list.getEndingsBuilder(0).setIssuedBeforeMillis(millis);
      reads.getLast().complete(list.build());
      nowMillis++;
    }

    assertThat(tokens.getList().getEndingsList()).isEqualTo(ENDED.getEndingsList());
    assertThat(tokens.checkToken(TOKEN, TokenUse.DEFAULT)).isCompletedExceptionally();
  }

  @Test
  void admitsOnlyDiagnosticRequestsWhileNoShardAnswers() {
    CompletableFuture<Void> sync = tokens.checkToken(TOKEN, TokenUse.DEFAULT);
    tokens.checkToken(TOKEN, TokenUse.DIAGNOSTIC).join();

    assertThat(sync).isNotDone();
    reads.getFirst().completeExceptionally(Futures.createUnavailable("no leader"));
    assertThatThrownBy(sync::join).hasMessageContaining("no leader");
  }
}
