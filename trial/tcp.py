import socket,sys,time
if sys.argv[1]=='r':
    s=socket.create_server(('',int(sys.argv[2])));c,_=s.accept();b=bytearray(1<<20)
    while c.recv_into(b):pass
else:
    while True:
        s=socket.socket();s.setsockopt(6,socket.TCP_CONGESTION,sys.argv[1].encode())
        try: s.connect(('10.201.0.1',int(sys.argv[2])));break
        except OSError: time.sleep(.02)
    b=bytes(1<<20)
    while True:s.sendall(b)
