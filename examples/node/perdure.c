/* The calls of libperdure.so, as an addon for Node.js. Each blocks its thread, as readFileSync
 * does. perdure/ops.h says what each operation takes and gives.
 *
 *   attach(server) gives a handle.
 *   call(handle, code, BigInts, Buffers) gives {numbers, strings, opened}.
 *   upgradePoint() lets another program take this one's place here.
 *
 * A failed call throws an Error with an `errno`.
 */
#include <errno.h>
#include <node_api.h>
#include <perdure/perdure.h>
#include <string.h>

enum { usual_reply_bytes = 4096, server_name_bytes = 256 };

/* Node-API refuses an argument of the wrong type, but throws nothing itself. */
#define CHECK(call)                            \
  do {                                         \
    if ((call) != napi_ok) {                   \
      napi_throw_type_error(env, NULL, #call); \
      return NULL;                             \
    }                                          \
  } while (0)

static napi_value set_number(napi_env env, napi_value object, const char* name, int number) {
  napi_value value;
  CHECK(napi_create_int32(env, number, &value));
  CHECK(napi_set_named_property(env, object, name, value));
  return object;
}

static napi_value throw_errno(napi_env env, int code, struct perdure_bytes message) {
  napi_value text;
  napi_value error;
  if (message.size == 0) message = (struct perdure_bytes){strerror(code), NAPI_AUTO_LENGTH};
  CHECK(napi_create_string_utf8(env, message.data, message.size, &text));
  CHECK(napi_create_error(env, NULL, text, &error));
  napi_throw(env, set_number(env, error, "errno", code));
  return NULL;
}

static napi_value attach(napi_env env, napi_callback_info info) {
  napi_value argument;
  size_t count = 1;
  char server[server_name_bytes];
  CHECK(napi_get_cb_info(env, info, &count, &argument, NULL, NULL));
  CHECK(napi_get_value_string_utf8(env, argument, server, sizeof server, NULL));
  const int handle = perdure_attach(server);
  if (handle < 0) return throw_errno(env, -handle, (struct perdure_bytes){0});
  napi_value value;
  CHECK(napi_create_int32(env, handle, &value));
  return value;
}

static napi_value reply_of(napi_env env, int status, const struct perdure_result* result) {
  if (status < 0) return throw_errno(env, -status, (struct perdure_bytes){0});
  if (result->error != 0) return throw_errno(env, result->error, result->message);
  napi_value reply;
  napi_value list;
  napi_value item;
  CHECK(napi_create_object(env, &reply));
  CHECK(napi_create_array(env, &list));
  CHECK(napi_set_named_property(env, reply, "numbers", list));
  for (uint32_t index = 0; index < result->number_count; ++index) {
    CHECK(napi_create_bigint_int64(env, result->numbers[index], &item));
    CHECK(napi_set_element(env, list, index, item));
  }
  CHECK(napi_create_array(env, &list));
  CHECK(napi_set_named_property(env, reply, "strings", list));
  for (uint32_t index = 0; index < result->string_count; ++index) {
    const struct perdure_bytes bytes = result->strings[index];
    CHECK(napi_create_buffer_copy(env, bytes.size, bytes.data, NULL, &item));
    CHECK(napi_set_element(env, list, index, item));
  }
  return set_number(env, reply, "opened", result->opened);
}

static napi_value make_call(napi_env env, const struct perdure_request* request) {
  struct perdure_result result;
  char buffer[usual_reply_bytes];
  const int status = perdure_call(request, &result, buffer, sizeof buffer);
  if (status != -ERANGE) return reply_of(env, status, &result);
  const size_t size = result.message.size;
  void* larger = NULL;
  napi_value collected;
  CHECK(napi_create_buffer(env, size, &larger, &collected));
  return reply_of(env, perdure_finish(result.call, 0, &result, larger, size), &result);
}

static napi_value call(napi_env env, napi_callback_info info) {
  napi_value arguments[4];
  size_t count = 4;
  struct perdure_request request = {0};
  CHECK(napi_get_cb_info(env, info, &count, arguments, NULL, NULL));
  CHECK(napi_get_value_int32(env, arguments[0], &request.handle));
  CHECK(napi_get_value_uint32(env, arguments[1], &request.code));
  CHECK(napi_get_array_length(env, arguments[2], &request.number_count));
  CHECK(napi_get_array_length(env, arguments[3], &request.string_count));
  if (request.number_count > PERDURE_NUMBERS_MAX || request.string_count > PERDURE_STRINGS_MAX) {
    return throw_errno(env, EINVAL, (struct perdure_bytes){0});
  }
  napi_value item;
  for (uint32_t index = 0; index < request.number_count; ++index) {
    bool fits = false;
    CHECK(napi_get_element(env, arguments[2], index, &item));
    CHECK(napi_get_value_bigint_int64(env, item, &request.numbers[index], &fits));
    if (!fits) return throw_errno(env, EOVERFLOW, (struct perdure_bytes){0});
  }
  for (uint32_t index = 0; index < request.string_count; ++index) {
    void* data = NULL;
    bool is_buffer = false;
    CHECK(napi_get_element(env, arguments[3], index, &item));
    CHECK(napi_is_buffer(env, item, &is_buffer));
    if (!is_buffer) return throw_errno(env, EINVAL, (struct perdure_bytes){0});
    CHECK(napi_get_buffer_info(env, item, &data, &request.strings[index].size));
    request.strings[index].data = data;
  }
  return make_call(env, &request);
}

static napi_value upgrade_point(napi_env env, napi_callback_info info) {
  (void)env;
  (void)info;
  perdure_upgrade_point();
  return NULL;
}

NAPI_MODULE_INIT() {
  const napi_property_descriptor functions[] = {
      {.utf8name = "attach", .method = attach},
      {.utf8name = "call", .method = call},
      {.utf8name = "upgradePoint", .method = upgrade_point},
  };
  CHECK(napi_define_properties(env, exports, sizeof functions / sizeof *functions, functions));
  set_number(env, exports, "OPEN_QUEUE", PERDURE_OP_OPEN_QUEUE);
  set_number(env, exports, "TAKE_WAIT", PERDURE_OP_TAKE_WAIT);
  set_number(env, exports, "ACK", PERDURE_OP_ACK);
  set_number(env, exports, "SET_ASIDE", PERDURE_OP_SET_ASIDE);
  return set_number(env, exports, "TRANSFER", PERDURE_OP_TRANSFER);
}
