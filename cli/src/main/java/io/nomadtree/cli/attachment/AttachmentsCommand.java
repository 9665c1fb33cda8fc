package io.nomadtree.cli.attachment;

import io.nomadtree.cli.backup.CopyAttachmentsCommand;
import picocli.CommandLine.Command;

/** {@code nomadtree attachments}. */
@Command(
    name = "attachments",
    description = "Attach a file to a field, download one, or copy them from a backup.",
    subcommands = {PutCommand.class, GetCommand.class, CopyAttachmentsCommand.class})
public final class AttachmentsCommand {}
