// The products of crowded shards on a GPU, with the arithmetic of crowded.py.
//
// A thread has 16 bytes of each dense row and one target, whose runs it sums in their order.
// Threads share nothing but the caches, so the launch's shape changes no bit.

typedef long long i64;

const int SLAB = 4096, PAIR_ENTRIES = 512, HEAVIEST = 32767, USUAL = 1;
enum Summing { FASTEST, IN_ORDER, ROUNDED };  // as in summing.py
const double LIFT = 16777216;
const float LEAST_SCALE = 0x1p-100f;

// What `weigh` makes of a slab's scales.
struct Weighed { double unit, largest, in_bytes; };

// A slab of a shard's rows, and its dense side. gpu_operands.py describes the arrays.
struct Line {
  const longlong2* starts;  // of each tile's sources and values
  const int* bounds;
  const unsigned short* sources;
  const char* values;
  const double* table;
  i64 value_bytes, targets, width_bits, weight_limit;
  const uint4* dense;
  const float* scale;
  const short* weights;
  const Weighed* weighed;
  i64 first_tile, first_sum;  // for scores: where the dense side starts, and the first row's sums
};

// An item, and the lines that one thread adds up for it.
struct Task { int item, first, stop; };

// In PTX, because CuPy has the compiler flush tiny floats to zero, and the compiler fuses sums.
#define PTX(name, Out, out, text, parameters, ...) \
  __device__ Out name parameters { Out r; asm(text : out(r) : __VA_ARGS__); return r; }
PTX(plus, float, "=f", "add.rn.f32 %0, %1, %2;", (float a, float b), "f"(a), "f"(b))
PTX(plus, double, "=d", "add.rn.f64 %0, %1, %2;", (double a, double b), "d"(a), "d"(b))
PTX(times, float, "=f", "mul.rn.f32 %0, %1, %2;", (float a, float b), "f"(a), "f"(b))
PTX(times, double, "=d", "mul.rn.f64 %0, %1, %2;", (double a, double b), "d"(a), "d"(b))
PTX(over, float, "=f", "div.rn.f32 %0, %1, %2;", (float a, float b), "f"(a), "f"(b))
PTX(fused, float, "=f", "fma.rn.f32 %0, %1, %2, %3;", (float a, float b, float c),
    "f"(a), "f"(b), "f"(c))
PTX(fused, double, "=d", "fma.rn.f64 %0, %1, %2, %3;", (double a, double b, double c),
    "d"(a), "d"(b), "d"(c))
PTX(widened, double, "=d", "cvt.f64.f32 %0, %1;", (float a), "f"(a))
PTX(narrowed, float, "=f", "cvt.rn.f32.f64 %0, %1;", (double a), "d"(a))
// One instruction for an address. The compiler's own takes five.
PTX(stepped, i64, "=l", "mad.wide.u32 %0, %2, %3, %1;", (i64 a, unsigned b, unsigned c),
    "l"(a), "r"(b), "r"(c))

template <class T> __device__ T load(const T* first, unsigned number, unsigned stride = 1) {
  return __ldg((const T*)stepped((i64)first, number, stride * sizeof(T)));
}

__device__ double widened(double a) { return a; }
__device__ void assign(float& to, double a) { to = narrowed(a); }
__device__ void assign(double& to, double a) { to = a; }

__device__ void add(float& sum, float term) { sum = plus(sum, term); }
__device__ void add(double& sum, double term) { sum = plus(sum, term); }
__device__ void add(unsigned& sum, float term) { sum += __float2int_rn(term); }
__device__ void add(unsigned long long& sum, float term) { sum += __float2ll_rn(term); }
__device__ void add(unsigned long long& sum, double term) { sum += __double2ll_rn(term); }

// exact += two int8 rows times the two signed halves of `weights`.
__device__ __forceinline__ void add_pair(int* exact, uint4 a, uint4 b, int weights) {
  const unsigned x[4] = {a.x, a.y, a.z, a.w}, y[4] = {b.x, b.y, b.z, b.w};
#pragma unroll
  for (int word = 0; word < 4; word++) {
    const int low = __byte_perm(x[word], y[word], 0x5140);
    const int high = __byte_perm(x[word], y[word], 0x7362);
    int* own = exact + 4 * word;
    own[0] = __dp2a_lo(weights, low, own[0]);
    own[1] = __dp2a_hi(weights, low, own[1]);
    own[2] = __dp2a_lo(weights, high, own[2]);
    own[3] = __dp2a_hi(weights, high, own[3]);
  }
}

// A run in integers, with the weights that `weight_of(entry, source)` gives. Each pair of rows is
// replaced as soon as it is added, so that four are on their way. Past its end, weights are 0.
template <class WeightOf>
__device__ __forceinline__ void sum_exactly(
    const unsigned short* sources, int start, int stop, const uint4* rows, unsigned pitch,
    WeightOf weight_of, int* exact) {
  uint4 row[4] = {};
  int weight[4];
  unsigned next[4];
  auto look = [&](int i, int entry) { next[i] = load(sources, min(entry + i, stop - 1)); };
  auto fetch = [&](int i, int entry) {
    weight[i] = 0;
    if (entry + i < stop) {
      row[i] = load(rows, next[i], pitch);
      weight[i] = weight_of(entry + i, next[i]);
    }
    look(i, entry + 4);
  };
  auto sum = [&](int i) {
    add_pair(exact, row[i], row[i + 1], __byte_perm(weight[i], weight[i + 1], 0x5410));
  };
  look(0, start), look(1, start), look(2, start), look(3, start);
  fetch(0, start), fetch(1, start), fetch(2, start), fetch(3, start);
#pragma unroll 1
  for (int entry = start + 4; entry < stop; entry += 4) {
    sum(0), fetch(0, entry), fetch(1, entry);
    sum(2), fetch(2, entry), fetch(3, entry);
  }
  sum(0), sum(2);
}

// A target's two runs in one tile: of the usual entries, and of the others.
struct Runs {
  const Line& line;
  const int* bounds;
  const unsigned short* sources;
  const i64* first_value;
  int target;

  __device__ Runs(const Line& line, int tile, int target) : line(line), target(target) {
    bounds = line.bounds + 2 * tile * (line.targets + 1);
    sources = line.sources + __ldg(&line.starts[tile].x), first_value = &line.starts[tile].y;
  }
  __device__ int bound(int part, int at) const {
    return __ldg(bounds + part * ((int)line.targets + 1) + at);
  }
  __device__ int start(int part) const { return bound(part, target); }
  __device__ int stop(int part) const { return bound(part, target + 1); }
  // Where the values would start if the usual entries had some too.
  __device__ const char* values() const {
    return line.values + (__ldg(first_value) - bound(1, 0)) * line.value_bytes;
  }
  __device__ double value(const char* values, int entry) const {
    if (line.value_bytes == 2) return load(line.table, load((const unsigned short*)values, entry));
    if (line.value_bytes == 4) return widened(load((const float*)values, entry));
    return load((const double*)values, entry);
  }
};

// total += both runs as one chain, in the order of their sources, times a slab of the dense side,
// whose rows take `pitch` times 16 bytes. Returns whether they have any entries.
template <class Value, class Real>
__device__ __forceinline__ bool add_in_order(
    const Runs& runs, int slab, int piece, unsigned pitch, Real* total) {
  const int LANES = 16 / sizeof(Value);
  const Line& line = runs.line;
  const uint4* rows = line.dense + (i64)slab * SLAB * pitch + piece;
  const char* values = runs.values();
  const int stops[2] = {runs.stop(0), runs.stop(1)};
  int usual = runs.start(0), other = runs.start(1);
  const bool any = usual < stops[0] || other < stops[1];
  while (usual < stops[0] || other < stops[1]) {
    const unsigned a = usual < stops[0] ? load(runs.sources, usual) : SLAB;
    const unsigned b = other < stops[1] ? load(runs.sources, other) : SLAB, source = min(a, b);
    union { uint4 bytes; Value values[LANES]; } row = {load(rows, source, pitch)};
    const double value = a < b ? line.table[USUAL] : runs.value(values, other);
    Real factor;
    assign(factor, times(value, widened(load(line.scale + slab * SLAB, source))));
#pragma unroll
    for (int i = 0; i < LANES; i++) total[i] = fused(factor, (Real)row.values[i], total[i]);
    usual += a < b, other += b < a;
  }
  return any;
}

// sums += an item's runs, times `inverse` and rounded.
template <class Value, class Real, class Sum>
__device__ __forceinline__ void add_runs(
    Value, const Runs& runs, int slab, int piece, unsigned pitch, Real inverse, Sum* sums) {
  Real total[16 / sizeof(Value)] = {};
  if (!add_in_order<Value>(runs, slab, piece, pitch, total)) return;
#pragma unroll
  for (int i = 0; i < 16 / sizeof(Value); i++) add(sums[i], times(total[i], inverse));
}

// The same for int8, and for a row too. The two runs are summed apart, as integers if they can be.
template <class Sum>
__device__ __forceinline__ void add_runs(
    signed char, const Runs& runs, int slab, int piece, unsigned pitch, float inverse, Sum* sums) {
  typedef float Real;
  const int LANES = 16;
  const Line& line = runs.line;
  const uint4* rows = line.dense + (i64)slab * SLAB * pitch + piece;
  const short* weights = line.weights + slab * SLAB;
  const Weighed& weighed = line.weighed[slab];
  const int starts[2] = {runs.start(0), runs.start(1)}, stops[2] = {runs.stop(0), runs.stop(1)};
  if (starts[0] == stops[0] && starts[1] == stops[1]) return;

  Real total[LANES] = {};
#pragma unroll
  for (int part = 0; part < 2; part++) {
    const int start = starts[part], stop = stops[part];
    if (start == stop) continue;
    const char* values = part ? runs.values() : nullptr;
    auto add_exactly = [&](int low, int high) {
      int exact[16] = {};
      sum_exactly(runs.sources, low, high, rows, pitch, [&](int entry, unsigned source) {
        return load(weights, source) * (part ? (int)runs.value(values, entry) : 1);
      }, exact);
      Real unit;
      assign(unit, times(part ? weighed.unit : times(weighed.unit, line.table[USUAL]), LIFT));
#pragma unroll
      for (int i = 0; i < LANES; i++) total[i] = fused(unit, (Real)exact[i], total[i]);
    };
    if (weighed.largest < (part ? line.weight_limit : HEAVIEST + 1)) {
      if (!part && weighed.in_bytes) add_exactly(start, stop);
      else for (int low = start; low < stop; low += PAIR_ENTRIES) {
        add_exactly(low, min(low + PAIR_ENTRIES, stop));
      }
      continue;
    }
#pragma unroll 2
    for (int entry = start; entry < stop; entry++) {
      const unsigned source = load(runs.sources, entry);
      union { uint4 bytes; signed char values[LANES]; } row = {load(rows, source, pitch)};
      const double value = part ? runs.value(values, entry) : line.table[USUAL];
      Real factor;
      assign(factor, times(value, widened(load(line.scale + slab * SLAB, source))));
#pragma unroll
      for (int i = 0; i < LANES; i++) {
        total[i] = fused(factor, (Real)(row.values[i] * (int)LIFT), total[i]);
      }
    }
  }
  Real factor;
  assign(factor, times(widened(inverse), 1 / LIFT));
#pragma unroll
  for (int i = 0; i < LANES; i++) add(sums[i], times(total[i], factor));
}

// The same for exact loadings, in which each entry has its `whole_weight`.
__device__ __forceinline__ void add_runs(
    signed char, const Runs& runs, int, int piece, unsigned pitch, double inverse,
    unsigned long long* sums) {
  const Line& line = runs.line;
#pragma unroll
  for (int part = 0; part < 2; part++) {
    const char* values = part ? runs.values() : nullptr;
    auto weight_of = [&](int entry, unsigned source) {
      const double value = part ? runs.value(values, entry) : line.table[USUAL];
      const double weight = times(times(value, widened(load(line.scale, source))), inverse);
      return weight < HEAVIEST ? weight > -HEAVIEST ? (int)weight : -HEAVIEST : HEAVIEST;
    };
    for (int low = runs.start(part), stop = runs.stop(part); low < stop; low += PAIR_ENTRIES) {
      int exact[16] = {};
      const int high = min(low + PAIR_ENTRIES, stop);
      sum_exactly(runs.sources, low, high, line.dense + piece, pitch, weight_of, exact);
#pragma unroll
      for (int i = 0; i < 16; i++) sums[i] += (i64)exact[i];
    }
  }
}

// sums += both runs of a row, with the weights rounded as by `list_rounded`.
__device__ __forceinline__ void add_rounded(
    const Runs& runs, int slab, int piece, unsigned pitch, float* sums) {
  const Line& line = runs.line;
  const uint4* rows = line.dense + (i64)slab * SLAB * pitch + piece;
  const char* values = runs.values();
  const int count = runs.stop(0) - runs.start(0) + runs.stop(1) - runs.start(1);
  if (!count) return;
  auto weight_of = [&](int part, int entry, unsigned source) {
    const double value = part ? runs.value(values, entry) : line.table[USUAL];
    return narrowed(times(value, widened(load(line.scale + slab * SLAB, source))));
  };
  int most = 0, exact[16] = {};
#pragma unroll
  for (int part = 0; part < 2; part++) {
    for (int entry = runs.start(part), stop = runs.stop(part); entry < stop; entry++) {
      const float weight = weight_of(part, entry, load(runs.sources, entry));
      most = max(most, __float_as_int(weight) & 0x7FFFFFFF);
    }
  }
  const float largest = __int_as_float(most);
  const float heaviest = HEAVIEST * PAIR_ENTRIES / max(count, PAIR_ENTRIES);
  const float inverse = largest >= LEAST_SCALE ? over(heaviest, largest) : 0;
#pragma unroll
  for (int part = 0; part < 2; part++) {
    auto whole = [&](int entry, unsigned source) {
      return __float2int_rn(times(weight_of(part, entry, source), inverse));
    };
    const int start = runs.start(part), stop = runs.stop(part);
    if (start < stop) sum_exactly(runs.sources, start, stop, rows, pitch, whole, exact);
  }
  const float unit = over(largest, heaviest);
#pragma unroll
  for (int i = 0; i < 16; i++) sums[i] = fused(unit, (float)exact[i], sums[i]);
}

// Add some slabs of the dense side to the scores of a line's rows.
template <class Value, class Real, Summing SUMMING>
__device__ __forceinline__ void scores(
    int m, unsigned pitch, const Line* lines, int first_slab, int stop_slab, Real* out) {
  const int LANES = 16 / sizeof(Value);
  const int piece = blockIdx.y * blockDim.x + threadIdx.x, left = m - piece * LANES;
  const int row = blockIdx.x * blockDim.y + threadIdx.y;
  const Line& line = lines[blockIdx.z];
  if (left <= 0 || row >= line.targets) return;

  out += (line.first_sum + row) * m + piece * LANES;
  Real sums[LANES] = {};
#pragma unroll
  for (int i = 0; i < LANES; i++) if (i < left) sums[i] = out[i];
  for (int slab = first_slab; slab < stop_slab; slab++) {
    const Runs runs(line, line.first_tile + slab, row);
    if (SUMMING == IN_ORDER) add_in_order<Value>(runs, slab, piece, pitch, sums);
    else if (SUMMING == ROUNDED) add_rounded(runs, slab, piece, pitch, (float*)sums);
    else add_runs(Value(), runs, slab, piece, pitch, (Real)1, sums);
  }
#pragma unroll
  for (int i = 0; i < LANES; i++) if (i < left) out[i] = sums[i];
}

__device__ Runs of_column(const Line& line, int column) {
  return Runs(line, column >> line.width_bits, column & line.targets - 1);
}

// Add each task's lines to the loadings of its item, which counts from the column `first`.
template <class Value, class Real, class Sum>
__device__ __forceinline__ void loadings(
    int m, unsigned pitch, const Line* lines, const Task* tasks, int count, int first,
    const Real* inverse, Sum* out) {
  const int LANES = 16 / sizeof(Value);
  const int piece = blockIdx.y * blockDim.x + threadIdx.x, left = m - piece * LANES;
  const int own = blockIdx.x * blockDim.y + threadIdx.y;
  if (left <= 0 || own >= count) return;

  const Task task = tasks[own];
  Sum sums[LANES] = {};
  for (int line = task.first; line < task.stop; line++) {
    const Runs runs = of_column(lines[line], first + task.item);
    add_runs(Value(), runs, 0, piece, pitch, __ldg(inverse + task.item), sums);
  }
  out += (i64)task.item * m + piece * LANES;
#pragma unroll
  for (int i = 0; i < LANES; i++) if (i < left && sums[i]) atomicAdd(out + i, sums[i]);
}

#define KERNEL extern "C" __global__ void __launch_bounds__(256, 3)
#define SCORES(name, Value, Real, SUMMING)                                           \
  KERNEL name(i64 m, i64 pitch, const Line* lines, i64 first, i64 stop, Real* out) { \
    scores<Value, Real, SUMMING>(m, pitch, lines, first, stop, out);                 \
  }
#define LOADINGS(name, Value, Real, Sum)                                                    \
  KERNEL name(i64 m, i64 pitch, const Line* lines, const Task* tasks, i64 count, i64 first, \
              const Real* inverse, Sum* out) {                                              \
    loadings<Value>(m, pitch, lines, tasks, count, first, inverse, out);                    \
  }
SCORES(scores_int8_fastest, signed char, float, FASTEST)
SCORES(scores_int8_rounded, signed char, float, ROUNDED)
SCORES(scores_int8_in_order, signed char, float, IN_ORDER)
SCORES(scores_int16_in_order, short, float, IN_ORDER)
SCORES(scores_float32_in_order, float, float, IN_ORDER)
SCORES(scores_float64_in_order, double, double, IN_ORDER)
LOADINGS(loadings_int8, signed char, float, unsigned)
LOADINGS(loadings_int16, short, float, unsigned)
LOADINGS(loadings_float32, float, float, unsigned long long)
LOADINGS(loadings_float64, double, double, unsigned long long)
LOADINGS(loadings_exact, signed char, double, unsigned long long)

// Each item's entries in all lines.
KERNEL count_entries(const Line* lines, i64 line_count, i64 first, i64 count, i64* out) {
  const int item = blockIdx.x * blockDim.x + threadIdx.x;
  if (item >= count) return;
  i64 entries = 0;
#pragma unroll 8
  for (int line = 0; line < line_count; line++) {
    const Runs runs = of_column(lines[line], first + item);
    entries += runs.stop(0) - runs.start(0) + runs.stop(1) - runs.start(1);
  }
  out[item] = entries;
}
