-- wrk script. Thread i sends every third line of REQUEST_FILE to the i-th port of PORTS, modulo their number.
local threads = {}
function setup(thread)
  local ports = {}
  for port in os.getenv("PORTS"):gmatch("%d+") do ports[#ports + 1] = port end
  thread.addr = wrk.lookup("127.0.0.1", ports[#threads % #ports + 1])[1]
  thread:set("thread_index", #threads)
  threads[#threads + 1] = thread
end
function init()
  requests, success_count, failure_count = {}, 0, 0
  is_fedvar = os.getenv("TOKEN") ~= nil
  local headers = {["Content-Type"] = "application/json"}
  if is_fedvar then headers["Authorization"] = "Bearer " .. os.getenv("TOKEN") end
  headers["Accept"] = os.getenv("ACCEPT")
  local line_index = 0
  for line in io.lines(os.getenv("REQUEST_FILE")) do
    if line_index % 3 == thread_index then requests[#requests + 1] = wrk.format("POST", nil, headers, line) end
    line_index = line_index + 1
  end
  math.randomseed(os.time() + thread_index)
  request_index = math.random(#requests)
end
function request()
  request_index = request_index % #requests + 1
  return requests[request_index]
end
-- The state is at the start of a JSON document. Only a partial Arrow file has the key fedvar.warning.
function is_complete(body)
  if body:sub(1, 6) == "ARROW1" then return not body:sub(1, 8192):find("fedvar.warning", 1, true) end
  return body:sub(1, 100):find('"state":"complete"', 1, true)
end
function response(status, _, body)
  if status == 200 and (not is_fedvar or is_complete(body)) then
    success_count = success_count + 1
  else
    failure_count = failure_count + 1
  end
end
function done(summary, latency)
  local successes, failures = 0, 0
  for _, thread in ipairs(threads) do
    successes, failures = successes + thread:get("success_count"), failures + thread:get("failure_count")
  end
  print(successes, failures, summary.duration / 1e6, summary.bytes, latency:percentile(50) / 1e3, latency:percentile(99) / 1e3)
end
