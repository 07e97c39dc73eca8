// The products of crowded shards on a GPU, with the arithmetic of crowded.py.
//
// A thread has 16 bytes of each dense row and one target, whose runs it sums in their order.
// Threads share nothing but the caches, so the launch's shape changes no bit.

typedef long long i64;

const int SLAB = 4096, HOP = 255;

// One shard and its dense side. `Runs` and `Dense` in gpu_operands.py describe the arrays.
struct Line {
  const i64* starts;
  const unsigned* ends;
  const unsigned char* gaps;
  const void* values;
  i64 value_bytes, blocks, block_bits, targets;
  double unit;
  i64 weight_limit;
  const uint4* dense;
  const float* scale;
  const short* weights;
  const double2* units;
  i64 sources;
  i64 first_sum;  // the row of the sums that its first target has
};

// In PTX, because CuPy has the compiler flush tiny floats to zero, and the compiler fuses sums.
#define PTX(name, Out, out, text, parameters, ...) \
  __device__ Out name parameters { Out r; asm(text : out(r) : __VA_ARGS__); return r; }
PTX(plus, float, "=f", "add.rn.f32 %0, %1, %2;", (float a, float b), "f"(a), "f"(b))
PTX(plus, double, "=d", "add.rn.f64 %0, %1, %2;", (double a, double b), "d"(a), "d"(b))
PTX(times, float, "=f", "mul.rn.f32 %0, %1, %2;", (float a, float b), "f"(a), "f"(b))
PTX(times, double, "=d", "mul.rn.f64 %0, %1, %2;", (double a, double b), "d"(a), "d"(b))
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

// Scores go on from what is there. Loadings start from zero, as other blocks add to them too.
__device__ void begin(float& sum, const float* at) { sum = *at; }
__device__ void begin(double& sum, const double* at) { sum = *at; }
template <class Fixed> __device__ void begin(Fixed&, const Fixed*) {}

__device__ void add(float& sum, float term) { sum = plus(sum, term); }
__device__ void add(double& sum, double term) { sum = plus(sum, term); }
__device__ void add(unsigned& sum, float term) { sum += __float2int_rn(term); }
__device__ void add(unsigned long long& sum, float term) { sum += __float2ll_rn(term); }
__device__ void add(unsigned long long& sum, double term) { sum += __double2ll_rn(term); }

__device__ void finish(float sum, float* at) { *at = sum; }
__device__ void finish(double sum, double* at) { *at = sum; }
template <class Fixed> __device__ void finish(Fixed sum, Fixed* at) { if (sum) atomicAdd(at, sum); }

__device__ int whole_at(const void* values, int size, i64 entry) {
  return size == 1 ? __ldg((const signed char*)values + entry) : __ldg((const short*)values + entry);
}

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

// A run in integers. Each pair of rows is replaced as soon as it is added, so that four are on
// their way. A hop reads row 0, which is near, with a weight of 0.
template <bool BINARY>
__device__ __forceinline__ void sum_exactly(
    const Line& line, i64 entry, int length, const uint4* rows, unsigned pitch,
    const short* weights, int* exact) {
  const unsigned* words = (const unsigned*)(line.gaps + entry);
  const unsigned last = length / 4 - 1;
  unsigned gaps = __ldg(words), next = load(words, min(1u, last)), source = 0;
  uint4 row[4];
  int weight[4];
  auto fetch = [&](int i) {
    const unsigned gap = __byte_perm(gaps, 0, 0x4440 + i);
    source += gap;
    const unsigned at = gap == HOP ? 0 : source;
    row[i] = load(rows, at, pitch);
    weight[i] = gap == HOP ? 0 : load(weights, at);
    if (!BINARY) weight[i] *= whole_at(line.values, line.value_bytes, entry++);
  };
  auto sum = [&](int i) {
    add_pair(exact, row[i], row[i + 1], __byte_perm(weight[i], weight[i + 1], 0x5410));
  };
  fetch(0), fetch(1), fetch(2), fetch(3);
#pragma unroll 1
  for (unsigned word = 1; word <= last; word++) {
    gaps = next, next = load(words, min(word + 1, last));
    sum(0), fetch(0), fetch(1);
    sum(2), fetch(2), fetch(3);
  }
  sum(0), sum(2);
}

// A run as one chain of fused multiply-adds.
template <class Value, class Real>
__device__ __forceinline__ void sum_chain(
    const Line& line, i64 entry, int length, const uint4* rows, unsigned pitch,
    const float* scale, int sources, Real* total) {
  const int size = line.value_bytes;
  int source = 0;
#pragma unroll 1
  for (const i64 stop = entry + length; entry < stop; entry++) {
    double multiple;
    if (size >= 4) {
      source += __ldg((const unsigned short*)line.gaps + entry);
      multiple = size == 4 ? widened(__ldg((const float*)line.values + entry))
                           : __ldg((const double*)line.values + entry);
    } else {
      const int gap = __ldg(line.gaps + entry);
      source = min(source + gap, sources - 1);
      multiple = size ? whole_at(line.values, size, entry) : gap != HOP;
    }
    union { uint4 bytes; Value values[16 / sizeof(Value)]; } row = {load(rows, source, pitch)};
    Real factor;
    assign(factor, times(multiple, widened(__ldg(scale + source))));
#pragma unroll
    for (int i = 0; i < 16 / sizeof(Value); i++) {
      total[i] = fused(factor, (Real)row.values[i], total[i]);
    }
  }
}

// Add some slabs of each group of lines to the sums (count, m) of the targets from `first` on.
// A dense row takes `pitch` times 16 bytes. Scores have no `inverse`.
template <class Value, class Real, class Sum>
__device__ __forceinline__ void multiply(
    const Line* lines, int line_count, int group, int first_slab, int stop_slab, int first,
    int count, int m, unsigned pitch, const Real* inverse, Sum* out) {
  const int LANES = 16 / sizeof(Value);
  const int piece = blockIdx.y * blockDim.x + threadIdx.x, left = m - piece * LANES;
  const int own = blockIdx.x * blockDim.y + threadIdx.y, target = first + own;
  const int first_line = blockIdx.z * group, stop_line = min(first_line + group, line_count);
  if (left <= 0 || own >= count || target >= lines[first_line].targets) return;

  out += (lines[first_line].first_sum + own) * m + piece * LANES;
  Sum sums[LANES] = {};
#pragma unroll
  for (int i = 0; i < LANES; i++) if (i < left) begin(sums[i], out + i);

  for (int number = first_line; number < stop_line; number++) {
    const Line& line = lines[number];
    for (int slab = first_slab; slab < stop_slab && slab * (i64)SLAB < line.sources; slab++) {
      const int block = target >> line.block_bits, top = slab * SLAB;
      const unsigned* ends = line.ends + slab * line.targets + target;
      const unsigned start = target == block << line.block_bits ? 0 : __ldg(ends - 1);
      const int length = __ldg(ends) - start;
      const i64 entry = __ldg(line.starts + slab * line.blocks + block) + start;
      const double2 units = __ldg(line.units + slab);
      if (!length) continue;

      const uint4* rows = line.dense + (i64)top * pitch + piece;
      double unit = line.unit;
      Real total[LANES] = {};
      if (sizeof(Value) == 1 && units.y < line.weight_limit) {
        int exact[16] = {};
        const short* weights = line.weights + top;
        if (line.value_bytes) sum_exactly<false>(line, entry, length, rows, pitch, weights, exact);
        else sum_exactly<true>(line, entry, length, rows, pitch, weights, exact);
        unit = times(unit, units.x);
#pragma unroll
        for (int i = 0; i < LANES; i++) total[i] = exact[i];
      } else {
        const int sources = min(SLAB, (int)line.sources - top);
        sum_chain<Value>(line, entry, length, rows, pitch, line.scale + top, sources, total);
      }
      Real factor;
      assign(factor, inverse ? times(unit, widened(__ldg(inverse + own))) : unit);
#pragma unroll
      for (int i = 0; i < LANES; i++) add(sums[i], times(total[i], factor));
    }
  }
#pragma unroll
  for (int i = 0; i < LANES; i++) if (i < left) finish(sums[i], out + i);
}

#define PRODUCT(name, Value, Real, Sum)                                                        \
  extern "C" __global__ void __launch_bounds__(256, 4) name(                                   \
      const Line* lines, i64 line_count, i64 group, i64 first_slab, i64 stop_slab, i64 first,  \
      i64 count, i64 m, i64 pitch, const Real* inverse, Sum* out) {                            \
    multiply<Value>(                                                                           \
        lines, line_count, group, first_slab, stop_slab, first, count, m, pitch, inverse, out); \
  }
PRODUCT(scores_int8, signed char, float, float)
PRODUCT(scores_int16, short, float, float)
PRODUCT(scores_float32, float, float, float)
PRODUCT(scores_float64, double, double, double)
PRODUCT(loadings_int8, signed char, float, unsigned)
PRODUCT(loadings_int16, short, float, unsigned)
PRODUCT(loadings_float32, float, float, unsigned long long)
PRODUCT(loadings_float64, double, double, unsigned long long)

// Running sums of the lengths (slabs, targets) within each block of targets. A thread has a block.
extern "C" __global__ void run_ends(
    const unsigned short* lengths, i64 slabs, i64 targets, i64 blocks, i64 block, unsigned* ends) {
  const i64 number = (i64)blockIdx.x * blockDim.x + threadIdx.x;
  if (number >= slabs * blocks) return;
  const i64 low = number % blocks * block, at = number / blocks * targets + low;
  const int count = min(block, targets - low);
  unsigned end = 0;
#pragma unroll 16
  for (int i = 0; i < count; i++) ends[at + i] = end += __ldg(lengths + at + i);
}
