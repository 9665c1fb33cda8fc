package io.nomadtree.cli;

import io.nomadtree.cli.office.DeviceListCommand;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.protocol.UpdateDeviceRequest.Action;
import io.nomadtree.protocol.UpdateDeviceResponse;
import io.nomadtree.server.cluster.AdminClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code nomadtree devices}: the administrator's actions on the subject of a token. */
@Command(
    name = "devices",
    description = "List devices, or revoke, reinstate or retire one.",
    subcommands = DeviceListCommand.class)
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class DevicesCommand {
  @Spec private CommandSpec spec;

  /** The arguments that the three updates take. */
  static final class Target {
    @Parameters(paramLabel = "SUBJECT", description = "The subject of the device's token.")
    String subject;

    @Mixin ConnectionOptions connection;
  }

  @Command(
      name = "revoke",
      description = "Deny the device all reads. Its uploads are kept for review and not applied.")
  void revokeDevice(@Mixin Target target) throws IOException {
    updateDevice(target, Action.REVOKE, "Revoked");
  }

  @Command(name = "reinstate", description = "End a revocation.")
  void reinstateDevice(@Mixin Target target) throws IOException {
    updateDevice(target, Action.REINSTATE, "Reinstated");
  }

  @Command(
      name = "retire",
      description = "End the pins of a device that will not return, so history can be pruned.")
  void retireDevice(@Mixin Target target) throws IOException {
    updateDevice(target, Action.RETIRE, "Retired");
  }

  private void updateDevice(Target target, Action action, String confirmation) throws IOException {
    UpdateDeviceResponse response =
        new AdminClient(target.connection.resolve())
            .updateDevice(
                UpdateDeviceRequest.newBuilder()
                    .setSubject(target.subject)
                    .setAction(action)
                    .build());
    spec.commandLine().getOut().println(confirmation + " " + target.subject + ".");
    if (response.hasArchived() && !response.getArchived()) {
      ArchiveWarning.printWarning(spec);
    }
  }
}
