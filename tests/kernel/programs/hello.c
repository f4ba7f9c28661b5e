#include <math.h>

#include "show.h"

int main(int count, char** words) {
  for (int index = 1; index < count; ++index) printf("[%s]\n", words[index]);
  printf("%s %.6f\n", getenv("PATH"), pow(count, 0.5));
  return 7;
}
