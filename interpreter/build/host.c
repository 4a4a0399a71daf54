// Joins CPython to quarry.python.Guest. Each side gives the other values as bytes of `marshal`.
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <marshal.h>
#include <wasi/api.h>

#define IMPORT(name) __attribute__((import_module("quarry"), import_name(#name)))
#define EXPORT(name) __attribute__((export_name(#name)))

// Gives the size of the answer, which `answer` then copies. Some requests end the run.
IMPORT(ask) int host_ask(const char *request, long size);
IMPORT(answer) void host_answer(char *to);

// NumPy's extensions are linked in. Each line of this file is X("package.name", name).
#define X(path, name) PyObject *PyInit_##name(void);
#include "extensions.h"
#undef X

// The module quarry._guest, once the interpreter has started.
static PyObject *guest;

// It may end the run. It takes two arguments, or two nulls.
static void call_guest(const char *function, PyObject *first, PyObject *second) {
  PyGILState_STATE lock = PyGILState_Ensure();
  PyObject *type, *value, *trace;
  PyErr_Fetch(&type, &value, &trace);
  PyObject *result = PyObject_CallMethod(guest, function, first ? "OO" : NULL, first, second);
  if (!result) {
    PyErr_Print();
    __builtin_trap();
  }
  Py_DECREF(result);
  PyErr_Restore(type, value, trace);
  PyGILState_Release(lock);
}

// What a job may not have. The guest ends the task, with the line of Python that asked for it.
void fail_unseeded(void) { call_guest("on_entropy", NULL, NULL); }

int32_t __imported_wasi_snapshot_preview1_random_get(int32_t to, int32_t size) {
  if (guest) call_guest("on_entropy", NULL, NULL);
  memset((void *)(long)to, 0, size);
  return 0;
}

int32_t __imported_wasi_snapshot_preview1_clock_time_get(int32_t clock, int64_t step, int32_t to) {
  if (guest) call_guest("on_clock", NULL, NULL);
  return *(int64_t *)(long)to = 0;
}

void note_local_time(void) {
  if (guest) call_guest("on_local_time", NULL, NULL);
}

// The last pages of the 1 GiB are kept for saying where a task ran out.
enum { PAGE_BYTES = 1 << 16, ALL_PAGES = 1 << 14, KEPT_PAGES = 32, KEPT_CALLS = 100 };
static long max_pages = ALL_PAGES - KEPT_PAGES;
static int has_run_out;

void *sbrk(intptr_t bytes) {
  long pages = __builtin_wasm_memory_size(0);
  if (bytes < 0 || bytes / PAGE_BYTES > max_pages - pages) {
    has_run_out = 1, errno = ENOMEM;
    return (void *)-1;
  }
  if (bytes) __builtin_wasm_memory_grow(0, bytes / PAGE_BYTES);
  return (void *)(pages * PAGE_BYTES);
}

// Shows the guest each exception that may come from the grid, before the job can catch it.
void note_error(PyObject *kind, PyObject *value) {
  static int is_noting;
  if (!guest || is_noting || !kind) return;
  if (has_run_out && PyErr_GivenExceptionMatches(kind, PyExc_MemoryError)) {
    max_pages = ALL_PAGES, kind = PyExc_MemoryError;
  } else if (kind != PyExc_OSError && kind != PyExc_RuntimeError && kind != PyExc_RecursionError &&
             kind != PyExc_NameError && kind != PyExc_TypeError && kind != PyExc_FileNotFoundError) {
    return;
  }
  PyThreadState *thread = PyThreadState_Get();
  is_noting = 1, thread->recursion_remaining += KEPT_CALLS;
  call_guest("on_error", kind, value ? value : Py_None);
  is_noting = 0, thread->recursion_remaining -= KEPT_CALLS;
}

static PyObject *ask(PyObject *module, PyObject *request) {
  // This version has no references, so the bytes depend on the value alone.
  PyObject *bytes = PyMarshal_WriteObjectToString(request, 2);
  if (!bytes) return NULL;
  int size = host_ask(PyBytes_AS_STRING(bytes), PyBytes_GET_SIZE(bytes));
  Py_SETREF(bytes, PyBytes_FromStringAndSize(NULL, size));
  if (!bytes) return NULL;
  host_answer(PyBytes_AS_STRING(bytes));
  PyObject *answer = PyMarshal_ReadObjectFromString(PyBytes_AS_STRING(bytes), size);
  Py_DECREF(bytes);
  return answer;
}

static uint64_t mix(uint64_t hash, uint64_t word) {
  hash = (hash ^ word) * 0x9E3779B97F4A7C15;
  return hash ^ hash >> 32;
}

static int mix_part(PyObject *part, void *hash) {
  *(uint64_t *)hash = mix(*(uint64_t *)hash, (uint64_t)part);
  return 0;
}

// A hash of which objects it holds, or of its bytes.
static uint64_t shallow_hash(PyObject *object) {
  uint64_t hash = 1;
  Py_buffer view;
  if (PyDict_Check(object)) {
    PyObject *key, *value;
    for (Py_ssize_t at = 0; PyDict_Next(object, &at, &key, &value);)
      hash = mix(mix(hash, (uint64_t)key), (uint64_t)value);
  } else if (PyAnySet_Check(object)) {
    PyObject *key;
    Py_hash_t unused;
    // Adding an element and removing it again may reorder the others.
    for (Py_ssize_t at = 0; _PySet_NextEntry(object, &at, &key, &unused);)
      hash += mix(0, (uint64_t)key);
  } else if (PyMemoryView_Check(object)) {
    view = *PyMemoryView_GET_BUFFER(object);
    uint64_t word = 0;
    Py_ssize_t at = 0;
    for (; at + 8 <= view.len; at += 8) hash = mix(hash, *(uint64_t *)((char *)view.buf + at));
    memcpy(&word, (char *)view.buf + at, view.len - at);
    hash = mix(hash, word);
  } else if (PyObject_IS_GC(object)) {
    Py_TYPE(object)->tp_traverse(object, mix_part, &hash);
  }
  return hash;
}

static PyObject *shallow_hashes(PyObject *module, PyObject *list) {
  if (!PyList_Check(list)) return PyErr_Format(PyExc_TypeError, "it takes a list");
  PyObject *hashes = PyBytes_FromStringAndSize(NULL, 8 * PyList_GET_SIZE(list));
  for (Py_ssize_t i = 0; hashes && i < PyList_GET_SIZE(list); i++)
    ((uint64_t *)PyBytes_AS_STRING(hashes))[i] = shallow_hash(PyList_GET_ITEM(list, i));
  return hashes;
}

static PyMethodDef METHODS[] = {
    {"ask", ask, METH_O}, {"shallow_hashes", shallow_hashes, METH_O}, {NULL}};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "_quarry", NULL, -1, METHODS};
static PyObject *make_module(void) { return PyModule_Create(&MODULE); }

// Runs once, as the runtime is built.
EXPORT(start) void start(void) {
  PyPreConfig early;
  PyPreConfig_InitIsolatedConfig(&early);
  early.utf8_mode = 1;
  Py_PreInitialize(&early);
  PyImport_AppendInittab("_quarry", make_module);
#define X(path, name) PyImport_AppendInittab(path, PyInit_##name);
#include "extensions.h"
  PyConfig config;
  PyConfig_InitIsolatedConfig(&config);
  config.use_hash_seed = 1, config.hash_seed = 0;
  config.site_import = 0, config.write_bytecode = 0, config.buffered_stdio = 0;
  config.module_search_paths_set = 1;
  PyWideStringList_Append(&config.module_search_paths, L"/lib");
  PyConfig_SetString(&config, &config.home, L"/");
  PyConfig_SetString(&config, &config.executable, L"/python");
  PyStatus status = Py_InitializeFromConfig(&config);
  if (PyStatus_Exception(status)) Py_ExitStatusException(status);
  guest = PyImport_ImportModule("quarry._guest");
  if (!guest) {
    PyErr_Print();
    __builtin_trap();
  }
}

EXPORT(serve) void serve(void) { call_guest("serve", NULL, NULL); }
