package io.nomadtree.cli.device;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.cli.attachment.OutputFile;
import io.nomadtree.client.AttachmentResult;
import io.nomadtree.client.Device;
import io.nomadtree.client.PendingAttachment;
import io.nomadtree.core.Attachment;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.server.json.Arguments;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** The requests of docs/reference/device.md that transfer attachments. */
record AttachmentRequests(Device device) {
  ObjectNode upload(Arguments request) {
    request.allowKeys("command", "timeoutMillis");
    AttachmentResult result = device.uploadAttachments(DeviceRequests.getTimeout(request));
    ObjectNode reply = Json.createObject().put("storedCount", result.storedCount());
    ArrayNode pending = reply.putArray("pending");
    for (PendingAttachment each : device.getPendingAttachments()) {
      pending
          .addObject()
          .put("attachment", each.attachment().toString())
          .put("transaction", TransactionIds.format(each.transaction()))
          .put("damaged", each.isDamaged());
    }
    return result.lastFailure() == null ? reply : reply.put("lastFailure", result.lastFailure());
  }

  ObjectNode read(Arguments request) {
    request.allowKeys("command", "attachment", "file");
    Attachment attachment = Attachment.parse(request.getText("attachment"));
    try {
      OutputFile.write(
          Path.of(request.getText("file")), output -> device.readAttachment(attachment, output));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Json.createObject().put("size", attachment.size());
  }
}
