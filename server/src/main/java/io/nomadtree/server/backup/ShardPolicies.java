package io.nomadtree.server.backup;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.ShardPolicy;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredRules;
import io.nomadtree.server.proto.TokenEnding;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Reconciles the token endings, revocations and rules, of which every shard has a copy. */
final class ShardPolicies {
  private ShardPolicies() {}

  static ShardPolicy.Builder readPolicy(ShardState state) {
    // Only an empty list has the digest 0.
    return ShardPolicy.newBuilder()
        .setTokenEndings(state.getTokenEndings().getList(0))
        .setRules(state.getRules().getStored());
  }

  /** Returns the writes that bring {@code own} up to date with the copies of all shards. */
  static ShardWrites.Builder createUpdate(ShardPolicy own, List<ShardPolicy> copies) {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    Set<TokenEnding> ownEndings = Set.copyOf(own.getTokenEndings().getEndingsList());
    copies.stream()
        .flatMap(copy -> copy.getTokenEndings().getEndingsList().stream())
        .filter(ending -> !ownEndings.contains(ending))
        .distinct()
        .forEach(
            ending ->
                ShardState.addPut(writes, ShardKeys.getTokenEndingKey(ending), ByteString.EMPTY));
    Set<String> revokedSubjects = listRevokedSubjects(copies);
    revokedSubjects.forEach(
        subject ->
            ShardState.addPut(writes, ShardKeys.getRevocationKey(subject), ByteString.EMPTY));
    own.getTokenEndings().getRevokedSubjectsList().stream()
        .filter(subject -> !revokedSubjects.contains(subject))
        .forEach(subject -> ShardState.addDelete(writes, ShardKeys.getRevocationKey(subject)));
    copies.stream()
        .map(ShardPolicy::getRules)
        .filter(rules -> getVersion(rules) > getVersion(own.getRules()))
        .max(Comparator.comparingInt(ShardPolicies::getVersion))
        .ifPresent(
            rules -> ShardState.addPut(writes, ShardKeys.getRulesKey(getVersion(rules)), rules));
    return writes;
  }

  /** A reinstatement leaves no record, so only a shard that has lost nothing can prove one. */
  private static Set<String> listRevokedSubjects(List<ShardPolicy> copies) {
    boolean areAllRecovering = copies.stream().allMatch(ShardPolicy::getIsRecovering);
    Set<String> subjects = new TreeSet<>();
    copies.stream()
        .filter(copy -> areAllRecovering || !copy.getIsRecovering())
        .forEach(copy -> subjects.addAll(copy.getTokenEndings().getRevokedSubjectsList()));
    return subjects;
  }

  private static int getVersion(StoredRules rules) {
    return rules.getRules().getVersion();
  }
}
