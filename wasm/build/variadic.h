/* Reads each variadic argument from a slot of 8 bytes or more. VariadicCalls.java fills those. */
#pragma clang system_header
#define __builtin_va_arg(list, type) \
  __builtin_va_arg(*__extension__({ \
    __builtin_va_list *quarry_next_ = &(list); \
    *quarry_next_ = __builtin_align_up(*quarry_next_, 8); \
    quarry_next_; \
  }), type)
