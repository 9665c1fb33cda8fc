"""regress.py PREFIX SLOT_COUNT: the effect of each switch in the last busy intervals, with its standard error."""
import collections, glob, math, sys

slots = collections.defaultdict(lambda: [0] * 5)
bits = {}
for file in glob.glob(sys.argv[1] + "-*.txt"):
    for line in open(file):
        slot, slot_bits, *counts = map(int, line.split())
        bits[slot] = slot_bits
        slots[slot] = [a + b for a, b in zip(slots[slot], counts)]
busy = [slot for slot in sorted(slots) if slots[slot][0] > 5][-int(sys.argv[2]) : -6]
totals = [sum(slots[slot][i] for slot in busy) for i in range(5)]
print("syncs/s %.0f; per sync: cpu %.2f messages %.1f wakes %.1f fsyncs %.1f" % (4 * totals[0] / len(busy), *(t / totals[0] for t in totals[1:])))
indexes = [i for i in range(16) if any(bits[slot] >> i & 1 for slot in busy)]
pairs = [slot for slot in busy if slot - 1 in busy]
xs = [[(bits[s] >> i & 1) - (bits[s - 1] >> i & 1) for s in pairs] for i in indexes]
lines = ["bit %d:" % i for i in indexes]
for column, name in enumerate(["rate", "cpu", "messages", "wakes", "fsyncs"]):
    value = lambda s: math.log(max(1, slots[s][column]) / (slots[s][0] if column else 1))
    residuals = [value(s) - value(s - 1) for s in pairs]
    effects = [0] * len(indexes)
    for _ in range(50):
        for k, x in enumerate(xs):
            step = sum(a * b for a, b in zip(x, residuals)) / sum(a * a for a in x)
            effects[k] += step
            residuals = [r - step * a for a, r in zip(x, residuals)]
    deviation = math.sqrt(sum(r * r for r in residuals) / len(pairs))
    for k, x in enumerate(xs):
        lines[k] += " %s %+.1f" % (name, 100 * effects[k])
        if column < 2:
            lines[k] += "±%.1f" % (100 * deviation / math.sqrt(sum(a * a for a in x)))
print("\n".join(lines))
