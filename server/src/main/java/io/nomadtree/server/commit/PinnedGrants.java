package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.proto.DeviceRecord;
import io.nomadtree.server.proto.GrantSet;
import io.nomadtree.server.proto.RecordedGrants;
import io.nomadtree.server.storage.Messages;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a device's pin recorded for one base.
 *
 * @param grants null if no pin covers the base
 * @param hasEnded whether grants were recorded for the base, and are gone because the pin ended
 */
record PinnedGrants(@Nullable Grants grants, boolean hasEnded) {
  static final PinnedGrants NONE = new PinnedGrants(null, false);

  /** The result has the instance {@code tokenGrants} if the recorded grants equal the token's. */
  static PinnedGrants find(
      @Nullable DeviceRecord device,
      long base,
      long horizon,
      ByteString serializedTokenGrants,
      Grants tokenGrants) {
    if (device == null || base < device.getPin()) {
      return NONE;
    }

    List<RecordedGrants> entries = GrantHistory.listCoveringEntries(device, base);
    boolean isPruned = base < horizon;
    boolean hasEnded = false;
    for (RecordedGrants entry : entries) {
      hasEnded |= base > 0 && (isPruned || entry.getIsEnded());
    }
    ByteString union = isPruned ? null : GrantHistory.uniteGrants(entries);
    if (union == null) {
      return new PinnedGrants(null, hasEnded);
    }
    return new PinnedGrants(
        union.equals(serializedTokenGrants)
            ? tokenGrants
            : Grants.of(Messages.parse(GrantSet.parser(), union)),
        hasEnded);
  }
}
