#!/usr/bin/env python3
import os,sys,subprocess as sp,time,re,glob
if sys.argv[1]!='0': sys.exit()
root=os.environ['XROOT']; new=root+'/candidate/t'; old=root+'/start/t'
SC=os.environ.get('SC','0-21'); base=int(os.environ.get('XP','7600')); out=open(root+'/x.out','w')
def ticks(pids): return sum(sum(map(int,open('/proc/%d/stat'%p).read().rsplit(')')[1].split()[11:13])) for p in pids)
def text(p):
    try: return open(p,'rb').read()
    except OSError: return b''
nodes=[int(p.split('/')[2]) for p in glob.glob('/proc/[0-9]*/cmdline') if text(p).startswith((os.environ['TALLOW']+'\0node\0').encode())]
open(root+'/x.n','a').write('x'); n=os.path.getsize(root+'/x.n')-1
if n==0: open(root+'/x.t','w')
def rot(V): k=n//2%len(V); return V[k:]+V[:k]
L1,L3={'X_LATE':'1'},{'X_LATE':'3'}
D='--servers 6 --depth 100 --gets 50 --scores 50'
V=[('old',old,{},''),('new',new,{},'')]
if n%2: V=rot(V+[('floor16',new,{'X_FLOOR':'16'},''),('both',new,L3,'')])+rot([('deep',new,{},D),('deep-late',new,L1,D),('deep-both',new,L3,D)])+rot([('few',new,{},D+' --players 24'),('few-both',new,L3,D+' --players 24')])
else: V=rot(V)
if n==1: V.append(('prof',new,{},''))
for name,b,env,flags in V:
    if time.time()-os.path.getmtime(root+'/x.t')>330: break
    err=open(root+'/x.err','w'); err=open(root+'/x.err','a')
    addrs=['127.0.0.1:%d'%(base+i) for i in range(4)]; base+=4
    g=[sp.Popen(['taskset','-c',SC,b,'gateway','--listen',a,'--seeds',os.environ['SEEDS']],env={**os.environ,**env},stdout=sp.DEVNULL,stderr=err) for a in addrs]
    time.sleep(.4); gp=[p.pid for p in g]
    A=['--servers',os.environ.get('XS','400')]+os.environ['XLOAD'].split()+flags.split()
    log=open(root+'/x.log','w+')
    p=sp.Popen([new,'bench','match','--unpaced','--target','tallow-gateway','--gateway',','.join(addrs),'--seeds',os.environ['SEEDS'],'--duration','4s','--warmup','1s']+[x for kv in dict(zip(A[::2],A[1::2])).items() for x in kv],stdout=log,stderr=log)
    if name=='prof':
        time.sleep(2); sp.run('perf record -q -F 499 -g -o %s/x.perf -p %s -- sleep 2'%(root,','.join(map(str,nodes+gp))),shell=True)
    S=[]; last=(ticks(nodes),ticks(gp))
    while p.poll() is None:
        time.sleep(1); c=(ticks(nodes),ticks(gp)); S.append((c[0]-last[0],c[1]-last[1])); last=c
    for x in g: x.kill(); x.wait()
    log.seek(0); t=log.read(); S=sorted(S,key=sum)[-3:] or [(0,0)]
    m=re.search(r'^match +\d+ +(\d+) +(\S+) +(\S+)',t,re.M); w=re.search(r'(\d+) wrong',t)
    print(name,m.groups() if m else t[-200:],w and w[0],'gave',open(root+'/x.err').read().count('GIVEWAY'),'nodes %.1f gw %.1f'%tuple(sum(s[i] for s in S)/len(S)/100 for i in (0,1)),file=out,flush=True)
    if name=='prof':
        r=sp.run('perf report -i %s/x.perf --children --sort sym -g none --stdio'%root,shell=True,capture_output=True,text=True).stdout
        for s in 'do_syscall_64 finish_task_switch (*Node).takeTurn (*Engine).Apply (*Engine).Preview (*Node).admit (*Node).receive (*Engine).Prepare .prepareShare .finishOpenShare (*execution).decide (*Log).Commit diskqueue.(*Queue).serve tcp_sendmsg (*Subloop).Run newNativeCarrier.func1 (*Conn).receive (*Transaction).handleNow runtime.mallocgc runtime.schedule gcBgMarkWorker (*DB).compact (*DB).flush (*admission).reviewLocked (*Gate).Judge (*Host).Tick'.split():
            m=re.search(r'^ *([\d.]+)%.*'+re.escape(s)+r'( |$)',r,re.M); print(s,m and m[1],end='; ',file=out)
        r=sp.run('perf report -i %s/x.perf --no-children --sort sym -g none --stdio'%root,shell=True,capture_output=True,text=True).stdout
        print('SELF',[(a,b.split('/')[-1][:40]) for a,b in re.findall(r'^ *([\d.]+)% +\[.\] (\S+)',r,re.M)[:6]],file=out,flush=True)
