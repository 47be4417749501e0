-- The five transactions of TPC-C in their usual shares, for sysbench, with literal SQL and no think time.

sysbench.cmdline.options = {warehouses = {"Loaded warehouses", 4}}

local random = sysbench.rand.uniform
local connection

function thread_init()
  connection = sysbench.sql.driver():connect()
end

local function run_statement(template, ...)
  return connection:query(template:format(...))
end

local function query_row(template, ...)
  return connection:query_row(template:format(...))
end

local function choose_skewed(mask, low, high)
  return bit.bor(random(0, mask), random(low, high)) % (high - low + 1) + low
end

local function choose_warehouse(home, remote_percent)
  local count = sysbench.opt.warehouses
  if count == 1 or random(1, 100) > remote_percent then
    return home
  end
  return (home - 1 + random(1, count - 1)) % count + 1
end

local function choose_customer(w, d)
  if random(1, 100) > 60 then
    return choose_skewed(1023, 1, 3000)
  end
  local result = run_statement(
    "SELECT c_id FROM customer WHERE w_id = %d AND d_id = %d AND c_last = 'name%d' ORDER BY c_first",
    w, d, choose_skewed(255, 0, 999))
  local row
  for _ = 1, math.ceil(result.nrows / 2) do
    row = result:fetch_row()
  end
  return tonumber(row[1])
end

-- Returns false for the one order in a hundred that names an unknown item.
local function place_order(w, d)
  local c = choose_skewed(1023, 1, 3000)
  local lines, is_local = {}, true
  for number = 1, random(5, 15) do
    lines[number] = {item = choose_skewed(8191, 1, 100000), supplier = choose_warehouse(w, 1)}
    is_local = is_local and lines[number].supplier == w
  end
  if random(1, 100) == 1 then
    lines[#lines].item = 100001
  end
  -- One order of the stock locks avoids deadlocks.
  table.sort(lines, function(a, b) return a.item < b.item or a.item == b.item and a.supplier < b.supplier end)

  query_row([[SELECT c_discount, c_last, c_credit, w_tax FROM customer JOIN warehouse USING (w_id)
    WHERE w_id = %d AND d_id = %d AND c_id = %d]], w, d, c)
  local o = query_row("SELECT d_next_o_id, d_tax FROM district WHERE w_id = %d AND d_id = %d FOR UPDATE", w, d)
  run_statement("UPDATE district SET d_next_o_id = %d WHERE w_id = %d AND d_id = %d", o + 1, w, d)
  run_statement("INSERT INTO orders VALUES (%d, %d, %d, %d, now(), NULL, %d, %s)",
    w, d, o, c, #lines, tostring(is_local))
  run_statement("INSERT INTO new_order VALUES (%d, %d, %d)", w, d, o)
  for number, line in ipairs(lines) do
    local price = query_row("SELECT i_price, i_name, i_data FROM item WHERE i_id = %d", line.item)
    if not price then
      return false
    end
    local quantity = random(1, 10)
    local stock, district_info = query_row(
      "SELECT s_quantity, left(s_dist, 24), s_data FROM stock WHERE w_id = %d AND i_id = %d FOR UPDATE",
      line.supplier, line.item)
    local remaining = stock - quantity
    run_statement([[UPDATE stock SET s_quantity = %d, s_ytd = s_ytd + %d, s_order_cnt = s_order_cnt + 1,
      s_remote_cnt = s_remote_cnt + %d WHERE w_id = %d AND i_id = %d]],
      remaining < 10 and remaining + 91 or remaining, quantity, line.supplier == w and 0 or 1, line.supplier, line.item)
    run_statement("INSERT INTO order_line VALUES (%d, %d, %d, %d, %d, %d, NULL, %d, %.2f, '%s')",
      w, d, o, number, line.item, line.supplier, quantity, quantity * price, district_info)
  end
  return true
end

local function record_payment(w, d)
  local amount = random(100, 500000) / 100
  local customer_w = choose_warehouse(w, 15)
  local customer_d = customer_w == w and d or random(1, 10)
  query_row("UPDATE warehouse SET w_ytd = w_ytd + %.2f WHERE w_id = %d RETURNING w_name, w_address", amount, w)
  query_row("UPDATE district SET d_ytd = d_ytd + %.2f WHERE w_id = %d AND d_id = %d RETURNING d_name, d_address",
    amount, w, d)
  local c = choose_customer(customer_w, customer_d)
  local key = ("w_id = %d AND d_id = %d AND c_id = %d"):format(customer_w, customer_d, c)
  local credit = query_row("SELECT c_credit, c_first, c_last, c_address, c_balance FROM customer WHERE %s FOR UPDATE", key)
  run_statement([[UPDATE customer SET c_balance = c_balance - %.2f, c_ytd_payment = c_ytd_payment + %.2f,
    c_payment_cnt = c_payment_cnt + 1 %s WHERE %s]],
    amount, amount, credit == "BC" and (", c_data = left('%.2f ' || c_data, 500)"):format(amount) or "", key)
  run_statement("INSERT INTO history VALUES (%d, %d, %d, %d, %d, now(), %.2f, 'payment')",
    w, d, customer_w, customer_d, c, amount)
  return true
end

local function read_order_status(w, d)
  local c = choose_customer(w, d)
  query_row("SELECT c_balance, c_first, c_last FROM customer WHERE w_id = %d AND d_id = %d AND c_id = %d", w, d, c)
  local o = query_row([[SELECT o_id, o_carrier_id, o_entry_d FROM orders
    WHERE w_id = %d AND d_id = %d AND c_id = %d ORDER BY o_id DESC LIMIT 1]], w, d, c)
  run_statement([[SELECT i_id, ol_supply_w_id, ol_quantity, ol_amount, ol_delivery_d FROM order_line
    WHERE w_id = %d AND d_id = %d AND o_id = %d]], w, d, o)
  return true
end

local function deliver_orders(w)
  for d = 1, 10 do
    local o = query_row("SELECT o_id FROM new_order WHERE w_id = %d AND d_id = %d ORDER BY o_id LIMIT 1 FOR UPDATE", w, d)
    if o then
      local key = ("w_id = %d AND d_id = %d AND o_id = %d"):format(w, d, o)
      run_statement("DELETE FROM new_order WHERE %s", key)
      local c = query_row("UPDATE orders SET o_carrier_id = %d WHERE %s RETURNING c_id", random(1, 10), key)
      run_statement("UPDATE order_line SET ol_delivery_d = now() WHERE %s", key)
      local total = query_row("SELECT sum(ol_amount) FROM order_line WHERE %s", key)
      run_statement([[UPDATE customer SET c_balance = c_balance + %s, c_delivery_cnt = c_delivery_cnt + 1
        WHERE w_id = %d AND d_id = %d AND c_id = %d]], total, w, d, c)
    end
  end
  return true
end

local function count_low_stock(w, d)
  local o = query_row("SELECT d_next_o_id FROM district WHERE w_id = %d AND d_id = %d", w, d)
  query_row([[SELECT count(DISTINCT i_id) FROM order_line JOIN stock USING (w_id, i_id)
    WHERE w_id = %d AND d_id = %d AND o_id >= %d AND o_id < %d AND s_quantity < %d]], w, d, o - 20, o, random(10, 20))
  return true
end

function event()
  local percentile = random(1, 100)
  local run_transaction = percentile <= 45 and place_order or percentile <= 88 and record_payment
    or percentile <= 92 and read_order_status or percentile <= 96 and deliver_orders or count_low_stock
  connection:query("BEGIN")
  connection:query(run_transaction(random(1, sysbench.opt.warehouses), random(1, 10)) and "COMMIT" or "ROLLBACK")
end
