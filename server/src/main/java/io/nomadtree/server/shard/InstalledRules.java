package io.nomadtree.server.shard;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nomadtree.core.Hashes;
import io.nomadtree.core.rules.CompiledRules;
import io.nomadtree.protocol.Rule;
import io.nomadtree.protocol.RuleSet;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.proto.StoredRules;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The newest version of the rules that a shard has logged. Every shard has a copy, so an upload
 * needs no lock and no other shard to know them. Immutable and thread-safe.
 */
public final class InstalledRules {
  /** The role of exactly the tokens with the administrator claim. */
  public static final String ADMINISTRATOR_ROLE = "admin";

  private static final int MAX_CACHED_ROLE_SETS = 1000;

  private record Roles(boolean isAdministrator, List<String> names) {
    boolean hasAny(List<String> roles) {
      return roles.stream()
          .anyMatch(
              role -> role.equals(ADMINISTRATOR_ROLE) ? isAdministrator : names.contains(role));
    }
  }

  private final StoredRules stored;
  private final Cache<Roles, CompiledRules> rulesByRoles =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_ROLE_SETS).build();

  public InstalledRules(StoredRules stored) {
    this.stored = stored;
  }

  static InstalledRules load(KeyValueStore store) {
    InstalledRules newest = new InstalledRules(StoredRules.getDefaultInstance());
    try (RangeCursor cursor = new RangeCursor(store)) {
      byte[] prefix = ShardKeys.getRulesPrefix();
      for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
        newest = newest.selectNewer(cursor.parseValue(StoredRules.parser()));
      }
    }
    return newest;
  }

  public StoredRules getStored() {
    return stored;
  }

  /** Returns the rules that apply to a token. */
  public CompiledRules selectRules(GrantSet grants) {
    return stored.getRules().getVersion() == 0
        ? CompiledRules.NONE
        : rulesByRoles.get(
            new Roles(grants.getAdministrator(), grants.getRolesList()), this::compileRules);
  }

  InstalledRules selectNewer(StoredRules other) {
    return other.getRules().getVersion() > stored.getRules().getVersion()
        ? new InstalledRules(other)
        : this;
  }

  private CompiledRules compileRules(Roles roles) {
    RuleSet.Builder selected =
        stored.getRules().toBuilder().clearRules().setIsForAdministrator(roles.isAdministrator);
    for (Rule rule : stored.getRules().getRulesList()) {
      if ((rule.getRolesCount() == 0 || roles.hasAny(rule.getRolesList()))
          && !roles.hasAny(rule.getExceptRolesList())) {
        selected.addRules(rule.toBuilder().clearRoles().clearExceptRoles());
      }
    }
    byte[] hash = Hashes.createSha256().digest(selected.build().toByteArray());
    return new CompiledRules(selected.setDigest(ByteBuffer.wrap(hash).getLong()).build());
  }
}
