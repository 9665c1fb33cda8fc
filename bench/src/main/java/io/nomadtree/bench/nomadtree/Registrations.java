package io.nomadtree.bench.nomadtree;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * What the devices of one tree received in their first sync.
 *
 * @param initialSnapshot is after the last of those syncs
 * @param devices indexed by device ID
 */
record Registrations(Snapshot initialSnapshot, List<Device> devices) {
  record Device(long homeKey, ByteString cursor, int homeNodeIndex) {}

  static Registrations read(Path file) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(Files.readAllBytes(file));
    Snapshot initialSnapshot = new Snapshot(input.readFixed64(), input.readUInt32());
    List<Device> devices = new ArrayList<>();
    while (!input.isAtEnd()) {
      devices.add(new Device(input.readFixed64(), input.readBytes(), input.readUInt32()));
    }
    return new Registrations(initialSnapshot, devices);
  }

  void write(Path file) throws IOException {
    try (OutputStream stream = Files.newOutputStream(file)) {
      CodedOutputStream output = CodedOutputStream.newInstance(stream);
      output.writeFixed64NoTag(initialSnapshot.timestamp());
      output.writeUInt32NoTag(initialSnapshot.epoch());
      for (Device device : devices) {
        output.writeFixed64NoTag(device.homeKey);
        output.writeBytesNoTag(device.cursor);
        output.writeUInt32NoTag(device.homeNodeIndex);
      }
      output.flush();
    }
  }
}
