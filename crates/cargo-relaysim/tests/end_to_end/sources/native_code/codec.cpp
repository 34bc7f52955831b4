// A library that is linked statically or dynamically.
#include <cassert>
#include <complex>
#include <cpuid.h>
#include <cstdlib>
#include <cstring>
#include <iostream>
#include <mutex>
#include <sys/random.h>
#include <sys/syscall.h>
#include <vector>

static unsigned read_cpu_signature() {
    unsigned eax = 0, ebx, ecx, edx;
    __get_cpuid(1, &eax, &ebx, &ecx, &edx);
    return eax;
}

static unsigned long draw_instance_id() {
    unsigned long value;
    return getrandom(&value, sizeof value, 0) > 0 ? value : 0;
}

static std::vector<int> sessions{0};
static unsigned cpu_signature = read_cpu_signature();
static unsigned long instance_id = draw_instance_id();
static unsigned *codec_count;
__attribute__((constructor(200))) static void create_registry() { codec_count = new unsigned(); }
__attribute__((constructor(201))) static void register_codec() { ++*codec_count; }
static char *plugin_name;
static __thread bool is_main_thread;
__attribute__((constructor)) static void mark_main_thread() { is_main_thread = true; }
static __thread unsigned thread_count;

extern "C" {
unsigned frame_size;

unsigned add_session() {
    static std::once_flag flag;
    std::call_once(flag, [] { frame_size = 960; });
    std::cout << "session" << std::endl;
    sessions.push_back(0);
    return sessions.size() - 1;
}

void add_plugin() { if (!plugin_name) plugin_name = strdup("opus"); }
unsigned add_codec() { return ++*codec_count; }
unsigned count_codecs() { return *codec_count + (plugin_name != nullptr); }
bool has_main_thread_mark() { return is_main_thread; }
void fail_assertion() { assert(false); }
unsigned get_cpu_signature() { return cpu_signature; }
unsigned long get_instance_id() { return instance_id; }
unsigned increment_thread_count() { return ++thread_count; }

long read_process_id_directly() {
    long result = SYS_getpid;
    asm volatile("syscall" : "+a"(result) : : "rcx", "r11", "memory");
    return result;
}

// glibc asks for the size of memory.
void sort_large_array() {
    std::vector<int> values(1000);
    qsort(values.data(), values.size(), sizeof(int), [](const void *, const void *) { return 0; });
}

double call_fma(double left, double right, double addend) { return std::fma(left, right, addend); }
double compute_complex_exponential(double value) { return std::exp(std::complex<double>(value / 7, value)).real(); }

static bool return_true() { return true; }
static bool return_false() { return false; }
static bool (*resolve_variant())() {
    __builtin_cpu_init();
    return __builtin_cpu_supports("sse4.2") ? return_true : return_false;
}
static bool call_variant() __attribute__((ifunc("resolve_variant")));
bool call_exported_variant() __attribute__((ifunc("resolve_variant")));
static int cached_support = -1;
static bool (*resolve_cached_variant())() {
    if (cached_support < 0) cached_support = resolve_variant()();
    return cached_support ? return_true : return_false;
}
bool call_cached_variant() __attribute__((ifunc("resolve_cached_variant")));
bool uses_variant_for_real_cpu() { return call_variant() || call_exported_variant(); }
}
