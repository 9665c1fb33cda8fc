package io.nomadtree.simulator.report;

/**
 * What a device's link measured during its sync in the storm.
 *
 * @param startDelayMicros how late the simulator started the sync; it is part of the wait
 * @param waitMicros from the scheduled arrival to the last byte of the download, without the link's
 *     own transfer time
 * @param verdictWaitMicros the same, to the last verdict
 * @param verdictDelayMicros from the scheduled arrival to the last verdict, with the transfer time
 * @param applyMicros from the last byte until the device shows the new watermark
 * @param failedConnectCount attempts that sent no request, which {@code requestCount} omits
 * @param uploadByteCount of the serialized requests, before compression
 */
public record SyncTiming(
    long startDelayMicros,
    long waitMicros,
    long verdictWaitMicros,
    long verdictDelayMicros,
    long applyMicros,
    int requestCount,
    int failedConnectCount,
    int dropCount,
    long uploadByteCount,
    long downloadByteCount) {}
