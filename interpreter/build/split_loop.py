"""Rewrites CPython 3.11's ceval.c, so that most instructions are functions of their own.

As it comes, the main loop is too large for one method of the JVM. An instruction's function gives
the next instruction and the stack pointer as the halves of one number, or 0 if the loop must go to
one of its labels, with all that it needs there in `Registers`.
"""

import re
import sys
from pathlib import Path

# These are cheaper than a call, or must keep their argument.
KEPT = """CACHE COPY EXTENDED_ARG EXTENDED_ARG_QUICK JUMP_BACKWARD_QUICK JUMP_FORWARD LOAD_CONST
LOAD_CONST__LOAD_FAST LOAD_FAST LOAD_FAST__LOAD_CONST LOAD_FAST__LOAD_FAST NOP POP_TOP PUSH_NULL
RESUME_QUICK STORE_FAST STORE_FAST__LOAD_FAST STORE_FAST__STORE_FAST SWAP""".split()

LABELS = """binary_subscr_dict_error dispatch_opcode error exception_unwind exit_unwind
handle_eval_breaker miss resume_frame resume_with_error start_frame unbound_local_error""".split()

# What the loop has in variables. Both kinds of instruction read it where they need it.
DERIVED = """
#define names (frame->f_code->co_names)
#define consts (frame->f_code->co_consts)
#define first_instr _PyCode_CODE(frame->f_code)
#define eval_breaker (&tstate->interp->ceval.eval_breaker)
#define call_shape (registers.shape)
"""

BEFORE_FUNCTIONS = f"""
enum {{ {", ".join(f"TO_{label}" for label in LABELS)}, TO_CALLER }};
typedef struct {{
    _PyCFrame c;
    CallShape shape;
    _Py_CODEUNIT *next;
    PyObject **top;
    int label, code, arg;
    PyObject *result;
}} Registers;
{DERIVED}
#define registers (*(Registers *)tstate->cframe)
#pragma push_macro("DISPATCH")
#undef DISPATCH
#define DISPATCH() {{ return (uint64_t)stack_pointer << 32 | (uint64_t)next_instr; }}
"""

BEFORE_LOOP = """
#pragma pop_macro("DISPATCH")
#undef registers
"""

AFTER_FUNCTION = f"""
after_function:
    if (both != 0) {{
        next_instr = (_Py_CODEUNIT *)(uint64_t)(uint32_t)both;
        stack_pointer = (PyObject **)(both >> 32);
        DISPATCH();
    }}
    frame = registers.c.current_frame;
    next_instr = registers.next, stack_pointer = registers.top;
    opcode = registers.code, oparg = registers.arg;
    switch (registers.label) {{
        {" ".join(f"case TO_{label}: goto {label};" for label in LABELS)}
        default: return registers.result;
    }}
"""


def replace(text: str, old: str, new: str) -> str:
    if old not in text:
        sys.exit(f"ceval.c lacks {old!r}")
    return text.replace(old, new)


def function(name: str, body: str) -> str:
    # An instruction that leaves the loop has already given the thread its caller's frame.
    body = re.sub(
        r"(?m)^ +return ([^;\n]+);",
        r"{ own->result = \1; own->label = TO_CALLER; return 0; }",
        body,
    )
    keeps_own = "Registers *own = &registers;" if "own->" in body else ""
    body = body.replace("cframe.", "own->c.") if keeps_own else body
    exits = "".join(
        f"{label}: registers.label = TO_{label}; goto leave;\n"
        for label in LABELS
        if label != "unbound_local_error" or label in body
    )
    return f"""
static __attribute__((noinline)) uint64_t op_{name}(
    _PyInterpreterFrame *frame, _Py_CODEUNIT *next_instr, PyObject **stack_pointer, int oparg) {{
    uint8_t opcode = {name};
    {keeps_own}
    INSTRUCTION_START({name});
    {{{body}
    }}
{exits}leave:
    registers.next = next_instr, registers.top = stack_pointer;
    registers.code = opcode, registers.arg = oparg;
    return 0;
}}
"""


def split(source: str) -> str:
    start = source.index("PyObject* _Py_HOT_FUNCTION\n_PyEval_EvalFrameDefault")
    end = source.index("static void\nformat_missing(")
    head, loop, tail = source[:start], source[start:end], source[end:]
    functions = []

    def instruction(match: re.Match[str]) -> str:
        name, body = match.groups()
        body = re.sub(r"\bPREDICT(ED)?\(\w+\);", "", body).replace("call_function:", ";")
        body = body.replace("goto call_function;", "JUMP_TO_INSTRUCTION(CALL);")
        body = re.sub(
            r"JUMP_TO_INSTRUCTION\((\w+)\);",
            r"{ opcode = \1; next_instr--; goto dispatch_opcode; }",
            body,
        )
        if "PyObject *names" in body:
            body = re.sub(r"\bnames\b", "own_names", body)
        if name in KEPT:
            return f"        TARGET({name}) {{{body}\n        }}\n"
        functions.append(function(name, body))
        call = f"op_{name}(frame, next_instr, stack_pointer, oparg)"
        return f"        case {name}: both = {call}; goto after_function;\n"

    loop = re.sub(r"(?ms)^        TARGET\((\w+)\) \{(.*?)\n        \}\n", instruction, loop)
    loop = replace(loop, "    _PyCFrame cframe;\n    CallShape call_shape;\n", "")
    loop = replace(
        loop, "    uint8_t opcode; ", "Registers registers; uint64_t both; uint8_t opcode;"
    )
    loop = replace(loop, "/* Specialization misses */", AFTER_FUNCTION)
    loop = re.sub(
        r"(?m)^ +(PyObject \*|_Py_CODEUNIT \*|)(names|consts|first_instr)\b.*\n", "", loop
    )
    loop = re.sub(r"(?m)^.* const eval_breaker = .*\n", "", loop)
    # The macros in the head name the variable too.
    macros = head.index("#define TARGET(op)")
    head, middle, loop = (
        head[:macros],
        head[macros:] + BEFORE_FUNCTIONS + "#define tstate _PyThreadState_GET()\n",
        "".join(functions) + "#undef tstate\n" + BEFORE_LOOP + loop,
    )
    middle, loop = (re.sub(r"(?<![>\w])cframe\b", "registers.c", it) for it in (middle, loop))
    undone = re.sub(r"#define (\w+).*", r"#undef \1", DERIVED)
    return head + middle + loop + undone + tail


if __name__ == "__main__":
    path = Path(sys.argv[1])
    path.write_text(split(path.read_text()))
