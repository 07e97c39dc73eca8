// What crowded.cu uses of CUDA, for the host's compiler.
#include <algorithm>
#include <cmath>
#include <cstring>

#define __device__
#define __global__
#define __forceinline__ inline
#define __launch_bounds__(...)

using std::max;
using std::min;
typedef long long i64;
struct uint4 { unsigned x, y, z, w; };
struct longlong2 { i64 x, y; };
static thread_local uint4 blockIdx, blockDim, threadIdx;

template <class T> T plus(T a, T b) { return a + b; }
template <class T> T times(T a, T b) { return a * b; }
template <class T> T over(T a, T b) { return a / b; }
template <class T> T fused(T a, T b, T c) { return std::fma(a, b, c); }
inline double widened(float a) { return a; }
inline float narrowed(double a) { return a; }
inline i64 stepped(i64 a, unsigned b, unsigned c) { return a + (i64)b * c; }

template <class T> T __ldg(const T* at) { return *at; }
template <class T> void atomicAdd(T* at, T term) { *at += term; }
inline int __float2int_rn(float a) { return std::lrint(a); }
inline i64 __float2ll_rn(float a) { return std::llrint(a); }
inline i64 __double2ll_rn(double a) { return std::llrint(a); }
inline int __float_as_int(float a) { int b; std::memcpy(&b, &a, 4); return b; }
inline float __int_as_float(int a) { float b; std::memcpy(&b, &a, 4); return b; }

inline unsigned __byte_perm(unsigned a, unsigned b, unsigned choices) {
  const unsigned long long bytes = a | (unsigned long long)b << 32;
  unsigned chosen = 0;
  for (int i = 0; i < 4; i++) chosen |= (bytes >> 8 * (choices >> 4 * i & 7) & 255) << 8 * i;
  return chosen;
}
inline int __dp2a_lo(int halves, int bytes, int sum) {
  return sum + (short)halves * (signed char)bytes + (halves >> 16) * (signed char)(bytes >> 8);
}
inline int __dp2a_hi(int halves, int bytes, int sum) { return __dp2a_lo(halves, bytes >> 16, sum); }

// `n` is the grid's three sizes, the block's two, and the kernel's arguments.
extern "C" void launch(void (*kernel)(i64, i64, i64, i64, i64, i64, i64, i64), const i64* n) {
  blockDim.x = n[3], blockDim.y = n[4];
  for (blockIdx.z = 0; blockIdx.z < n[2]; blockIdx.z++)
    for (blockIdx.y = 0; blockIdx.y < n[1]; blockIdx.y++)
      for (blockIdx.x = 0; blockIdx.x < n[0]; blockIdx.x++)
        for (threadIdx.y = 0; threadIdx.y < n[4]; threadIdx.y++)
          for (threadIdx.x = 0; threadIdx.x < n[3]; threadIdx.x++)
            kernel(n[5], n[6], n[7], n[8], n[9], n[10], n[11], n[12]);
}
