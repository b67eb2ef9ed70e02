-- A Wireshark dissector for Sennit: the packets of docs/internals/protocol.md, and the record heads of docs/internals/messaging.md.
-- Endpoints take any port, so it knows a conversation by a checksum that holds.

local sennit = Proto("sennit", "Sennit")

local PREFIX_BYTES, HEADER_BYTES, CONTROL_BYTES, HELLO_BYTES, TRAILER_BYTES = 13, 26, 34, 105, 24
local PADDED_BYTES, SIGNATURE_BYTES, ENVELOPE_BYTES = 512, 16, 65
local RECORD_PREFIX_BYTES, MAX_RECORD_HEADER = 4, 80
local SESSION, HELLO, DISMISSAL, EXIT_NOTICE, EXIT_QUERY, ENVELOPE, HEARTBEAT = 0, 1, 4, 6, 7, 8, 9
local EXIT_BYTES, BUNDLE, HAS_INBOX = 61, 10, 0x80

local KINDS = { [0] = "session", "hello", "no-session", "refusal", "dismissal", "translated", [EXIT_NOTICE] = "exit notice",
  [EXIT_QUERY] = "exit query", [ENVELOPE] = "envelope", [HEARTBEAT] = "heartbeat", [BUNDLE] = "bundle", [11] = "survey" }
local PURPOSES = { [0] = "deliver", "forward", "relayed", "adapter list" }
local FORWARD, LAST_PURPOSE_WITH_PACKET = 1, 2
local ASKS = { [0] = "nothing", "acknowledge shortly", "acknowledge soon", "acknowledge now", "FIN", "reset" }

-- A layout lists fields as name:bytes. One with a question mark is there only with immediate data.
local HELLO_LAYOUT = "echo:8 next:8 incarnation:8 timestamp:7 echo_timestamp:7 from:16 from_port:2 seat:8 "
  .. "short_to:2 age:4 packet_bytes:2 epoch:4"
local EXIT_LAYOUT = "address:16 port:2 incarnation:8 last_words:8"
local HEARTBEAT_LAYOUT = "from:16 from_port:2 stamp:5 echo:5 held_ms:4 machines:2 age_unit_ms:3 processes:1"
local HEARTBEAT_PURPOSES = { [0] = "question", "reminder", "answer", "ping", "pong", "wake" }
local PADDED_STEPS = { [1] = true, [2] = true, [6] = true, [7] = true } -- challenge, response, search, burst ping
local ENVELOPE_LAYOUT = "step:1 flows:1 source:16 source_port:2 via:16 via_port:2 timestamp:7 echo:7"
local HEADER_LAYOUT = "offset:6 timestamp:7"
local CONTROL_LAYOUT = "ranges:1 received:6 window:3 echo:7 held:3 reordering:2 packet_bytes:2 ahead:3 backlog:4 "
  .. "peers_root:1 machines_root:1"
local RECORDS = {
  [0] = { "notices", "" },
  { "message", "id:4 tag:8 data:8?" },
  { "message head", "id:4 tag:8 data:8? size:8 eager:4" },
  { "eager", "" },
  { "pulled", "delivery:4" },
  { "no offer", "" },
  { "read", "id:4 key:8 offset:8 if_key_is_chosen:1 size:8" },
  { "write", "id:4 key:8 offset:8 if_key_is_chosen:1 size:8 data:8?" },
  { "atomic", "id:4 key:8 offset:8 if_key_is_chosen:1 op:1 type:1 fetch:1 count:2" },
  { "access more", "" },
  { "reply", "id:4" },
  { "quiet message", "id:4 tag:8 data:8?" },
  { "quiet message head", "id:4 tag:8 data:8? size:8 eager:4" },
  { "unawaited message", "id:4 tag:8 data:8?" },
  { "unawaited message head", "id:4 tag:8 data:8? size:8 eager:4" },
}
local NOTICES = {
  [0] = { "done", "id:4" },
  { "failed", "id:4 code:1 outcome:1" },
  { "fetched", "id:4 size:1" },
  { "pull", "id:4 delivery:4 from:4 until:8" },
  { "advice", "lean:1" },
  { "hold", "id:4" },
  { "kept", "id:4" },
  { "round", "wants:1" },
  { "want", "tag:8 ignore:8 untagged:1 look:1" },
  { "refill", "count:2" },
  { "release", "unused:1" },
  { "flush", "unused:1" },
  { "closing", "unused:1" },
  { "adopted", "id:4" },
  { "skip", "id:4" },
}
local IN_HEX = { tag = true, ignore = true, key = true, data = true, next = true, incarnation = true }

-- Fields ---------------------------------------------------------------------------------------------------------

local fields = {}

local function declare(make, path, ...)
  fields[path] = fields[path] or make("sennit." .. path, path:match("[^.]+$"), ...)
  return fields[path]
end

local function compile(group, layout)
  local steps = {}
  for name, bytes, optional in layout:gmatch("([%w_]+):(%d+)(%??)") do
    local size, path = tonumber(bytes), group .. name
    local field = size == 16 and declare(ProtoField.ipv6, path)
      or declare(ProtoField.uint64, path, IN_HEX[name] and base.HEX or base.DEC)
    steps[#steps + 1] = { name = name, field = field, size = size, optional = optional ~= "" }
  end
  return steps
end

local function compile_kinds(group, kinds, mask)
  local names = {}
  for number, kind in pairs(kinds) do
    names[number], kind.steps = kind[1], compile(group, kind[2])
  end
  declare(ProtoField.uint8, group .. "kind", base.DEC, names, mask)
end

local function compile_flags(group, masks)
  local flags = {}
  for place, name in ipairs(masks) do
    flags[place] = declare(ProtoField.bool, group .. name, 8, nil, bit.lshift(masks.first, place - 1))
  end
  return flags
end

declare(ProtoField.uint32, "checksum", base.HEX)
declare(ProtoField.uint64, "id", base.HEX)
declare(ProtoField.uint8, "kind", base.DEC, KINDS, 0x0f)
declare(ProtoField.uint8, "envelope.purpose", base.DEC, PURPOSES, 0xf0)
declare(ProtoField.uint8, "control.ask", base.DEC, ASKS, 0x07)
declare(ProtoField.uint8, "record.header_size")
declare(ProtoField.uint24, "record.payload_size")
for _, path in ipairs({ "hello.signature", "stream", "sealed", "record.inline", "notice.result" }) do
  declare(ProtoField.bytes, path)
end
compile_kinds("record.", RECORDS, 0x0f)
compile_kinds("notice.", NOTICES)
local hello_steps, header_steps = compile("hello.", HELLO_LAYOUT), compile("", HEADER_LAYOUT)
local exit_steps = compile("exit.", EXIT_LAYOUT)
local heartbeat_steps = compile("heartbeat.", HEARTBEAT_LAYOUT)
local envelope_steps = compile("envelope.", ENVELOPE_LAYOUT)
local control_steps, range_steps = compile("control.", CONTROL_LAYOUT), compile("range.", "distance:3 size:3")
local inbox_steps = compile("inbox.", "slot:1 group:3")
local hello_flags = compile_flags("hello.", { first = 0x10, "encrypts", "nothing_taken", "padded", "introduction" })
local session_flags = compile_flags("", { first = 0x10, "has_control", "retransmission", "has_hello", "filler" })
local control_flags = compile_flags("control.", { first = 0x08, "has_echo", "more_ranges", "padded_probe", "padded_answer" })
local record_flags = compile_flags("record.", { first = 0x10, "has_data", "untagged", "offer", "lean" })
sennit.fields = fields

local bad_checksum = ProtoExpert.new("sennit.bad_checksum", "Bad checksum", expert.group.CHECKSUM, expert.severity.ERROR)
local malformed = ProtoExpert.new("sennit.malformed", "Malformed", expert.group.MALFORMED, expert.severity.ERROR)
sennit.experts = { bad_checksum, malformed }

local function has(byte, mask) return bit.band(byte, mask) ~= 0 end

local function add_flags(tree, flags, byte)
  for _, flag in ipairs(flags) do tree:add(flag, byte) end
end

-- Returns where the fields end and their values, or nothing if they do not fit.
local function add_fields(tree, steps, range, at, with_optional)
  local values = {}
  for _, step in ipairs(steps) do
    if with_optional or not step.optional then
      if at + step.size > range:len() then return nil end
      local bytes = range(at, step.size)
      if step.size == 16 then
        tree:add(step.field, bytes)
      else
        values[step.name] = bytes:le_uint64()
        tree:add(step.field, bytes, values[step.name])
      end
      at = at + step.size
    end
  end
  return at, values
end

-- Records --------------------------------------------------------------------------------------------------------

local function add_notices(tree, header)
  local at = 1
  while at < header:len() do
    local kind, values = NOTICES[header(at, 1):uint()], nil
    if not kind then return false end
    local item = tree:add(fields["notice.kind"], header(at, 1))
    at, values = add_fields(item, kind.steps, header, at + 1)
    local result_bytes = at and kind[1] == "fetched" and values.size:tonumber() or 0
    if not at or at + result_bytes > header:len() then return false end
    if result_bytes > 0 then item:add(fields["notice.result"], header(at, result_bytes)) end
    at = at + result_bytes
  end
  return true
end

-- `head` is a record's two sizes and its header. Returns a summary, or nothing if it makes no sense.
local function add_record(tree, head)
  local header = head(RECORD_PREFIX_BYTES)
  local first = header(0, 1)
  local kind = RECORDS[bit.band(first:uint(), 0x0f)]
  if not kind then return nil end
  local item = tree:add(head, "Record: " .. kind[1])
  item:add(fields["record.header_size"], head(0, 1))
  item:add_le(fields["record.payload_size"], head(1, 3))
  item:add(fields["record.kind"], first)
  if kind == RECORDS[0] then return add_notices(item, header) and kind[1] or nil end
  add_flags(item, record_flags, first)
  local at, values = add_fields(item, kind.steps, header, 1, has(first:uint(), 0x10))
  if at and at < header:len() then item:add(fields["record.inline"], header(at)) end
  return at and kind[1] .. (values.tag and " tag 0x" .. values.tag:tohex():gsub("^0+(.)", "%1") or "")
end

-- Nothing in a packet says where its records begin, so each stream is followed from its first byte.
local streams = {}
function sennit.init() streams = {} end

local MOST_PACKETS_AHEAD = 4096

local function record_bytes(prefix)
  local header, low, middle, high = prefix:byte(1, RECORD_PREFIX_BYTES)
  return RECORD_PREFIX_BYTES + header + low + 256 * middle + 65536 * high
end

local function follow(stream, offset, bytes)
  if #stream.ahead < MOST_PACKETS_AHEAD then table.insert(stream.ahead, { offset = offset, bytes = bytes }) end
  local place = 1
  while stream.ahead[place] do
    local piece = stream.ahead[place]
    local at = stream.next + #stream.prefix - piece.offset
    if at < 0 then
      place = place + 1
    elseif at >= #piece.bytes then
      table.remove(stream.ahead, place)
      place = 1
    else
      stream.prefix = stream.prefix .. piece.bytes:sub(at + 1, at + RECORD_PREFIX_BYTES - #stream.prefix)
      if #stream.prefix == RECORD_PREFIX_BYTES then
        stream.starts[stream.next] = true
        stream.next, stream.prefix = stream.next + record_bytes(stream.prefix), ""
      end
    end
  end
end

local function add_records(tree, stream, offset, data, summary)
  for at = 0, data:len() - 1 do
    if stream.starts[offset + at] then
      local header_bytes = data(at, 1):uint()
      if header_bytes == 0 or header_bytes > MAX_RECORD_HEADER then return false end
      if at + RECORD_PREFIX_BYTES + header_bytes > data:len() then break end -- The next packet has the rest.
      local text = add_record(tree, data(at, RECORD_PREFIX_BYTES + header_bytes))
      if not text then return false end
      summary[#summary + 1] = text
    end
  end
  return true
end

-- Packets --------------------------------------------------------------------------------------------------------

-- Returns where the block ends, or nothing.
local function add_control(tree, packet, summary)
  if packet:len() < HEADER_BYTES + CONTROL_BYTES then return nil end
  local first = packet(HEADER_BYTES, 1)
  local ask = ASKS[bit.band(first:uint(), 0x07)]
  local item = tree:add(packet(HEADER_BYTES, CONTROL_BYTES), "Control block")
  item:add(fields["control.ask"], first)
  add_flags(item, control_flags, first)
  local at, values = add_fields(item, control_steps, packet, HEADER_BYTES + 1)
  local ranges = values.ranges:tonumber()
  if has(ranges, HAS_INBOX) then at, ranges = add_fields(item, inbox_steps, packet, at), ranges - HAS_INBOX end
  for _ = 1, ranges do at = at and add_fields(item, range_steps, packet, at) end
  if at and has(first:uint(), 0x60) then -- Padding follows, after its size.
    at = at + 2 <= packet:len() and at + 2 + packet(at, 2):le_uint()
    if at and at > packet:len() then at = nil end
  end
  summary[#summary + 1] = "received " .. tostring(values.received) .. " window " .. tostring(values.window)
  if ask ~= ASKS[0] then summary[#summary + 1] = ask end
  return ask and at
end

local function add_session(tree, packet, pinfo, summary, sealed)
  local flags = packet(PREFIX_BYTES - 1, 1)
  add_flags(tree, session_flags, flags)
  local at, header = add_fields(tree, header_steps, packet, PREFIX_BYTES)
  if not at or (sealed and packet:len() < HEADER_BYTES + TRAILER_BYTES) then return false end
  summary[1] = (has(flags:uint(), 0x20) and "retransmission at " or "offset ") .. tostring(header.offset)
  if sealed then return tree:add(fields.sealed, packet(at)) end
  if has(flags:uint(), 0x10) then at = add_control(tree, packet, summary) end
  if not at or at == packet:len() then return at end

  local data, offset, name = packet(at), header.offset:tonumber(), tostring(pinfo.src) .. packet:raw(4, 8)
  summary[1] = summary[1] .. "+" .. data:len()
  streams[name] = streams[name] or { next = 0, prefix = "", starts = {}, ahead = {} }
  if not pinfo.visited then follow(streams[name], offset, packet:raw(at)) end
  tree:add(fields.stream, data)
  return add_records(tree, streams[name], offset, data, summary)
end

local function add_hello(tree, packet)
  if packet:len() ~= HELLO_BYTES and packet:len() ~= PADDED_BYTES and packet:len() ~= PADDED_BYTES - ENVELOPE_BYTES then return false end
  add_flags(tree, hello_flags, packet(PREFIX_BYTES - 1, 1))
  return tree:add(fields["hello.signature"], packet((add_fields(tree, hello_steps, packet, PREFIX_BYTES)), SIGNATURE_BYTES))
end

local function purpose_of(packet) return bit.rshift(packet(PREFIX_BYTES - 1, 1):uint(), 4) end
local function is_envelope(packet) return bit.band(packet(PREFIX_BYTES - 1, 1):uint(), 0x0f) == ENVELOPE end

-- An envelope has a checksum of its own, so the packet that it holds is found as the next one.
local function add_envelope(tree, packet, summary)
  tree:add(fields["envelope.purpose"], packet(PREFIX_BYTES - 1, 1))
  summary[2] = PURPOSES[purpose_of(packet)]
  return summary[2] and add_fields(tree, envelope_steps, packet, PREFIX_BYTES)
end

-- `state` is "good", "bad" or "sealed". Returns a summary.
local function add_packet(root, packet, pinfo, state)
  local tree = root:add(sennit, packet())
  local kind = bit.band(packet(PREFIX_BYTES - 1, 1):uint(), 0x0f)
  local summary = { KINDS[kind] or "unknown" }
  tree:add_le(fields.checksum, packet(0, 4))
  tree:add_le(fields.id, packet(4, 8))
  tree:add(fields.kind, packet(PREFIX_BYTES - 1, 1))
  if state == "bad" then
    tree:add_proto_expert_info(bad_checksum)
    return "bad checksum"
  end
  local sound = KINDS[kind] and packet:len() == PREFIX_BYTES
  if kind == SESSION then sound = add_session(tree, packet, pinfo, summary, state == "sealed") end
  if kind == HELLO or kind == DISMISSAL then sound = add_hello(tree, packet) end
  if kind == EXIT_QUERY then sound = packet:len() == EXIT_BYTES end
  if kind == EXIT_NOTICE then sound = packet:len() == EXIT_BYTES and add_fields(tree, exit_steps, packet, PREFIX_BYTES) end
  if kind == ENVELOPE then sound = add_envelope(tree, packet, summary) end
  if kind == BUNDLE then sound = true end -- Its packets are masked, so they are left undecoded.
  if kind == HEARTBEAT then
    summary[2] = HEARTBEAT_PURPOSES[purpose_of(packet)]
    sound = summary[2] and add_fields(tree, heartbeat_steps, packet, PREFIX_BYTES)
  end
  if not sound then tree:add_proto_expert_info(malformed) end
  return table.concat(summary, ", ")
end

local crc_table = {}
for byte = 0, 255 do
  local crc = byte
  for _ = 1, 8 do crc = bit.bxor(bit.rshift(crc, 1), has(crc, 1) and 0x82f63b78 or 0) end
  crc_table[byte] = crc
end

local function has_hello(tvb)
  return bit.band(tvb(PREFIX_BYTES - 1, 1):uint(), 0xcf) == 0x40 and tvb:len() >= HEADER_BYTES + HELLO_BYTES
end

-- With offloads, a capture shows many packets as one datagram. The first ends where its checksum holds, or, if it is
-- encrypted and so has none, where its id comes again. Returns its size and state.
local function first_packet(tvb, in_envelope)
  local bytes, wanted, crc = tvb:raw(), bit.bnot(tvb(0, 4):le_uint()), -1
  if wanted == -1 then
    local next_id = bytes:find(bytes:sub(5, 12), HEADER_BYTES, true)
    local size = next_id and next_id - 5 or #bytes
    local next_is_wrapped = next_id and in_envelope and size > ENVELOPE_BYTES
    return size - (next_is_wrapped and ENVELOPE_BYTES or 0) - (has_hello(tvb) and HELLO_BYTES or 0), "sealed"
  end
  for size = 5, #bytes do
    crc = bit.bxor(crc_table[bit.band(bit.bxor(crc, bytes:byte(size)), 0xff)], bit.rshift(crc, 8))
    if crc == wanted and size >= PREFIX_BYTES then return size, "good" end
  end
  return #bytes, "bad"
end

function sennit.dissector(tvb, pinfo, root)
  if tvb:len() < PREFIX_BYTES or tvb:len() < tvb:reported_len() then return 0 end
  local at, summaries = 0, {}
  while tvb:len() - at >= PREFIX_BYTES do
    local size, state = first_packet(tvb(at):tvb(), is_envelope(tvb))
    summaries[#summaries + 1] = add_packet(root, tvb(at, size):tvb(), pinfo, state)
    -- A packet on its way to a relay has its checksum and id masked, so it is left undecoded.
    local purpose = is_envelope(tvb(at):tvb()) and purpose_of(tvb(at):tvb())
    local is_padded = purpose and size > PREFIX_BYTES and PADDED_STEPS[tvb(at + PREFIX_BYTES, 1):uint()]
    local rest_is_opaque = purpose and (purpose == FORWARD or purpose > LAST_PURPOSE_WITH_PACKET or is_padded)
    at = rest_is_opaque and tvb:len() or at + size
  end
  pinfo.cols.protocol = "Sennit"
  pinfo.cols.info = #summaries == 1 and summaries[1]
    or string.format("%d packets: %s ... %s", #summaries, summaries[1], summaries[#summaries])
  return at
end

sennit:register_heuristic("udp", function(tvb, pinfo, root)
  if tvb:len() < PREFIX_BYTES then return false end
  local checked = has_hello(tvb) and tvb(tvb:len() - HELLO_BYTES):tvb() or tvb
  if not KINDS[bit.band(tvb(PREFIX_BYTES - 1, 1):uint(), 0x0f)] then return false end
  if select(2, first_packet(checked)) ~= "good" then return false end
  pinfo.conversation = sennit
  return sennit.dissector(tvb, pinfo, root) > 0
end)
DissectorTable.get("udp.port"):add_for_decode_as(sennit)
