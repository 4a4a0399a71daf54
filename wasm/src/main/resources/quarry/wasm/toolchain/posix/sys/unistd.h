// Linux has this second name for it.
#include <unistd.h>
