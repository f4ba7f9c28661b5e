/* How these programs tell what they see. */
#pragma once

#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static inline void show(const char* what, long value) {
  if (value == -1) {
    printf("%s: %s\n", what, strerrorname_np(errno));
  } else {
    printf("%s: %ld\n", what, value);
  }
  fflush(stdout);
}

/* Prints an expression with its value, or with errno if that is -1. */
#define SHOW(...) show(#__VA_ARGS__, (long)(__VA_ARGS__))

#define CHECK(...)                                            \
  do {                                                        \
    if (!(__VA_ARGS__)) {                                     \
      printf("line %d failed: %s\n", __LINE__, #__VA_ARGS__); \
      exit(1);                                                \
    }                                                         \
  } while (0)
