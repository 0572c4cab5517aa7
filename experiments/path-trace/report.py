"""Usage: report.py DIRECTORY START_SECOND SAMPLES_FILE means|effects. Adds a run's seconds to the samples, and prints a view of all."""
import bisect, collections, glob, json, sys

first_second = int(sys.argv[2])
start, end = first_second * 10**6, 10**18
durations = collections.defaultdict(list)
events = collections.defaultdict(lambda: collections.defaultdict(list))
local, publications = {}, collections.defaultdict(list)
for pid, path in enumerate(glob.glob(sys.argv[1] + "/*.t")):
    for line in open(path):
        words = line.split()
        if len(words) < 4 or not start <= int(words[1]) <= end:
            continue
        kind, time, key, value = words[0], int(words[1]) / 1000, int(words[2]), int(words[3])
        if kind in ("sub", "cmt"):
            local[kind, pid, key] = time, value
        elif kind.isupper():
            durations[kind].append((time, pid, key / 1000, value))
        elif kind == "pub":
            publications[pid].append(time)
        else:
            events[kind][key].append((time, pid, value))
heights = {it[0][2]: key for key, it in events["exec"].items()}


def get_time(kind, key, rank, size=0):
    """Returns when the node with `rank` first had the event, with a value of at least `size`."""
    times = {}
    for time, pid, value in events[kind][key]:
        if value >= size:
            times.setdefault(pid, time)
    return sorted(times.values())[rank]


rows = []
for batch, parts in list(events["part"].items()):
    try:
        _, pid, block = events["ord"][batch][0]
        height = heights[block]
        size = sum(local["cmt", pid, it[2]][1] for it in parts)
        holders = {it[1] for it in events["ack"][batch]}
        steps = [("prop", get_time("prop", height, -1))]
        steps += [(it, get_time(it, height, 7)) for it in ("ver", "notar", "stor")]
        steps += [(it, get_time(it, height, 6)) for it in ("exec", "execd", "share")]
        steps += [(it, get_time(it, batch, 0)) for it in ("ord", "job", "chal", "proved", "enc", "dealt")]
        steps += [(it, get_time(it, batch, -1)) for it in ("drx", "dok", "put", "dur", "ack")]
        steps += [(it, get_time(it, batch, 8, size)) for it in ("wrec", "wrs")]
        steps += [(it, get_time(it, batch, (len(holders) * 3) // 4)) for it in ("acc", "vote")]
        steps += [(it, get_time(it, batch, 8, size)) for it in ("wv", "wvs")]
        steps += [("vrec", get_time("vrec", batch, 0)), ("serve", events["serve"][batch][-1][0])]
        steps += [("pub", publications[pid][bisect.bisect_left(publications[pid], steps[-1][1])])]
        dealt = get_time("dealt", batch, 0)
        extras = {
            "BLK-dealt": max(it[0] for it in events["blk"][block] if it[1] in holders) - dealt,
            "DRXmid-dealt": get_time("drx", batch, len(holders) // 2) - dealt,
            "ACKmid-dealt": get_time("ack", batch, len(holders) // 2) - dealt,
            "SIG-share": get_time("sig", height, 8) - get_time("share", height, 6),
            "INT": get_time("prop", height, -1) - get_time("prop", height - 1, -1),
            "DUEWAIT": get_time("prop", height, -1) - get_time("lead", height, -1),
            "LATE%": 100 * bool(events["late"][batch]),
            "SIZE": size,
        }
        for _, _, sequence in parts:
            (submitted, queued), (committed, count) = local["sub", pid, sequence], local["cmt", pid, sequence]
            path = [("", submitted - queued / 1000), ("sub", submitted), ("cmt", committed)] + steps
            deltas = {name: time - path[index][1] for index, (name, time) in enumerate(path[1:])}
            rows.append((path[-1][1] - path[0][1], count, deltas | extras, pid, path[0][1]))
    except (IndexError, KeyError, ValueError):
        pass
busiest = collections.Counter(it[3] for it in rows for _ in range(it[1])).most_common(1)[0][0]
GROUPS = {"sub": "sub", "cmt": "cmt", "prop": "prop", "cons": "ver notar stor exec execd share ord",
          "proof": "job chal proved enc dealt", "drx": "drx dok", "put": "put", "dur": "dur ack", "wit": "wrec wrs",
          "rest": "acc vote wv wvs vrec serve pub"}
sums = collections.defaultdict(lambda: collections.defaultdict(lambda: [0, 0]))


def add_sample(time, name, value, weight):
    pair = sums[int(time // 1000)][name]
    pair[0], pair[1] = pair[0] + weight * value, pair[1] + weight


for duration, count, deltas, pid, admitted in rows:
    if pid == busiest:
        for name, value in deltas.items():
            add_sample(admitted, name, value, count)
        for name, parts in GROUPS.items():
            add_sample(admitted, "=" + name, sum(deltas[it] for it in parts.split()), count)
for kind, items in durations.items():
    for time, pid, value, weight in items:
        if pid == busiest or kind not in ("VAL", "PREP", "ADM"):
            add_sample(time, kind, value, weight)
for key, [(time, pid, size), *_] in events["p5"].items():
    if size == 64 and all(events[f"p{it}"][key] for it in range(5)):
        for phase in range(1, 6):
            add_sample(time, f"P{phase}", events[f"p{phase}"][key][0][0] - events[f"p{phase - 1}"][key][0][0], 1)
report = json.load(open(sys.argv[1] + "/report.json"))
print(*(f"{it}={report[it]:.0f}" for it in ("verdict_p50_ms", "verdict_p99_ms", "cpu_microseconds_per_transaction", "wrong_verdicts", "missing_verdicts")))
ticks = dict(map(int, it.split()) for it in open(sys.argv[1] + "/ticks"))
with open(sys.argv[3], "a") as file:
    for entry in report["timeline"][5:-2]:
        second = first_second + entry["second"]
        sample = {name: total / weight for name, (total, weight) in sums[second].items() if weight}
        sample |= {"p50": entry["verdict_p50_ms"], "p99": entry["verdict_p99_ms"], "second": second, "run": first_second}
        if second in ticks and second + 1 in ticks:
            sample["cpu%"] = (ticks[second + 1] - ticks[second]) / 24
        print(json.dumps(sample), file=file)
samples = [json.loads(it) for it in open(sys.argv[3])]
factors = [(index, it.strip()) for index, it in enumerate(open(sys.argv[1] + "/knobs")) if it[0] != "="]


def is_enabled(second, factor):
    bits = second * 0x9E3779B97F4A7C15 % 2**64
    for _ in range(2):
        bits = (bits ^ bits >> 31) * 0xBF58476D1CE4E5B9 % 2**64
    return (bits ^ bits >> 31) >> factor & 1


def fit_effects(name):
    """Returns the least-squares effect of each factor beside each run's mean, and their standard error."""
    data = [it for it in samples if it.get(name) is not None]
    limit = sorted(it[name] for it in data)[len(data) * 95 // 100]
    residuals = [min(it[name], limit) for it in data]
    columns = [[is_enabled(it["second"], factor) - 0.5 for it in data] for factor, _ in factors]
    columns += [[float(it["run"] == run) for it in data] for run in {it["run"] for it in data}]
    effects = [0] * len(columns)
    for _ in range(30):
        for index, column in reversed(list(enumerate(columns))):
            step = sum(a * b for a, b in zip(column, residuals)) / sum(a * a for a in column)
            effects[index] += step
            residuals = [a - step * b for a, b in zip(residuals, column)]
    return effects, 2 * (sum(it * it for it in residuals) / max(1, len(data) - len(columns)) / len(data)) ** 0.5


if sys.argv[4] == "means":
    for name in dict.fromkeys(key for it in samples for key in it):
        values = [it[name] for it in samples if it.get(name) is not None]
        if name[0] != "=" and name not in ("second", "run"):
            print(f"{name} {sum(values) / len(values):.1f}", end=" ")
else:
    names = ["p50", "p99", "cpu%", "ADM", *("=" + it for it in GROUPS)]
    fits = [fit_effects(it) for it in names]
    print(f"n={len(samples)}", *names)
    print("error:", *(f"{it[1]:.1f}" for it in fits))
    for index, (_, factor) in enumerate(factors):
        print(factor + ":", *(f"{it[0][index]:.1f}" for it in fits))
