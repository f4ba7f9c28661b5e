/* The operations of ../timed_outside.h. */
#pragma once

#include "perdure/perdure.h"

enum { op_echo = 0x900, op_hang = 0x901 };
